# An heir that had loaded quickly read tables before it wrote them

Status: fixed

**Found by** `RestartSimulationTest.aShardOfEachLayerIsLeftToAnHeir`, in a full run. Other changes had moved its seeds' timing. It showed in 6 of 120 seeds, and in 9 at `8e6c6517`.

**Cause.** A second feed keeps what the orphaned switches have missed only until the next group after it begins to serve. A new replica first waits to meet its twin. A node's first load ended that wait, but a second feed's did not, so a group could come between.

**Fix.** Both end it. None of the 120 seeds fails. It cost only time.

**Test.** That one, though whether its 12 seeds meet the case depends on the timing.
