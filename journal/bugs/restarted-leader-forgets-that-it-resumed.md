# A leader that resumes from an image, takes changes, and is then restarted can undo a change that a member in reach has

Status: open

**Found by** a reader of [the fix for rolled-back machines](reachable-member-is-outvoted-by-a-rollback.md). It has not been played.

**How it would show.** No witness with the receipt is in reach. The leader is rolled back with its memory, and appends two entries where a follower has one from the forgotten time. Its process is restarted, with no reboot, before that follower links. Its log is then the longer in the same term, and wins.

**Cause.** Both ends can see that their logs fork, but only the process that led the term knows which of them has gone back. It keeps that in memory.

**Not fixed.** The vote on disk names the leader of the present term only, and a failed election moves it on. The last term led would have to be stored, which changes the folder's format.

**Test.** None.
