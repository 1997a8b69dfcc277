# A sole founder could take one confused replica for proof of a loss

Status: fixed

**Found by** `NewHistoriesTest.aDoubtStopsEveryMemberUntilTheOperatorStartsANewHistory`, once, on starved cores.

**Cause,** by reading. For ten minutes after a start from a log that nobody has confirmed, one witness is enough to stop the cluster. Whether there was a log was asked after Raft had started, when a sole founder may have written its first entry.

**Fix.** The folder says what it had when it was opened.

**Test.** That one. The race was not forced.
