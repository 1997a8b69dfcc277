# `members set` waited two minutes for a leader that hung

Status: fixed

**Found by** a tester's reading.

**How it showed.** The leader hung as a follower passed it the request. The others elected a new one, and the request failed after 120 s.

**Cause.** A step may take long, so the call had the whole request's time. A hung member's link stays open.

**Fix.** A member that is silent, and no longer leads, is not waited for. The step is asked of the next leader.

The same reading suspected the refusal of a newcomer that can get no proof. It read the roster of one link, which may be the idle one of two. It now reads the latest. No run showed that.

**Test.** `ReplacementTest.aChangeGoesOnAtTheNextLeaderIfItsLeaderHangs` (`tools/mutants 1 leaving-a-hung-leader`).
