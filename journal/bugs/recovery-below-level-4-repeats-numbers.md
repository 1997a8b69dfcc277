# A recovery below feature level 4 gave out the lost numbers again

Status: fixed

**Found by** the tester of the known bugs.

**How it showed.** At level 3, a lost write's revision deleted another's network.

**Cause.** Below level 4 a new history skips nothing, since a member of 0.2.0 would not.

**Fix.** The entry that opens the era raises the level to 4, which every release since 0.3.0 knows. A history starts before an entry's
commands, so it is then still owed. No read, command or snapshot passes until the leader has entered one more era. What is owed follows from
the log alone, so a crash in between changes nothing. A flag that skips at once was rejected, as older members would ignore it and diverge.

**Test.** `HistoryOpeningTest.atEveryLevelTokensEndAndNumbersSkip`, and `NewHistoriesTest.aHistoryThatMustRaiseTheLevelFirstIsFollowedByAnother`,
which fails without the second era (`tools/mutants 1 owing-a-history`).

**Cost.** One more election. A controller of 0.2.0 that is still in such a cluster is of no use until it is upgraded.
