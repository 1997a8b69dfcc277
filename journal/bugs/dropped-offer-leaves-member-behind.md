# A restarted member stayed behind for good after a failed copy of a snapshot

Status: fixed

**Found by** the tester of the core, once, on starved cores.

**How it showed.** A member logged that the leader no longer had the snapshot that it had just offered. It then said for two minutes, until the run
ended, that it was catching up. The leader twice asked it to lead, so it had no offer open.

**Cause.** If a follower's refusal of earlier entries arrives after the offer was sent, JRaft drops the offer and its reader, but stays in the state
of sending a snapshot. It ignores the offer's answer, and makes no other. That takes a compaction between two requests to one follower. It was
found by reading, and fits the logs. 83 restarts with random pauses did not bring it about.

**Fix.** At each tick the leader looks for a follower in that state with no reader, and probes it again (`DroppedOffers`).

The first guess was that a second offer of one snapshot left both unanswered. Its test passed without its fix: that was mended in JRaft 1.4.1.

**Test.** `SnapshotTransferTest.anOfferThatTheLeaderHasDroppedIsMadeAgain` makes the call that JRaft makes on such a refusal
(`tools/mutants 1 renewing-an-offer`).
