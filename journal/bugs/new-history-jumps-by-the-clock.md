# A new history's numbers could be below lost ones

Status: fixed while a receipt is in reach

**Found by** the review of 0.6.0's promises.

**How it would show.** The lost history had jumped under a clock that was ahead, or the new leader's clock is behind. Group numbers and revisions then come again, and a client's old revision can fit a new write.

**Cause.** The jump went by the clock, and by what running chassis controllers of the same cluster had reported. A restore makes another cluster, and a leader opens its history before any of them follows it.

**Fix.** The leader also clears the highest group in any receipt that it has been shown, whatever its cluster. Lower controllers keep those on disk, and are heard before an election. The leader logs the jump that it chose, so no level is needed.

**What is left.** If no lower controller runs when the history opens, or none has its folder, only the clock is left. Waiting for one would not help the second case, and the manual has them started first.

**Test.** `NewHistoriesTest.aNewHistoryClearsTheGroupsInReceiptsAlsoOfAnEarlierCluster`, and `HistoryOpeningTest` for the jump itself.
