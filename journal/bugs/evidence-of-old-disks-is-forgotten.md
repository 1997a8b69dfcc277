# A restart of the input controllers erased the evidence that their disks were old

Status: fixed

**Found by** the tester of the log's fixes.

**How it showed.** With old copies of all disks, the log grew past the lost groups' numbers before any chassis controller read the switch. The input controllers
took snapshots and restarted. The switch then lost the rules of the lost changes, nothing was reported, and a revoked token worked.

**Cause.** [A switch's mark](switch-follows-forked-history.md) was compared only with those of the last 65,536 groups that the process had applied.

**Fix.** `PendingMarks` keeps on disk the marks of all groups that some switch has yet to confirm, up to 16 million. A switch that nobody has read confirms nothing, so
its group stays among them. A mark that is the same for a whole term would need no bound, but changes the state, its image and the chain that every stream checks.

**Test.** `NewHistoryTest.aSwitchKeepsLostChangesThoughTheLogHasTheirNumbersAgain`, whose second case fails without the fix, and `PendingMarksTest`.

**Cost.** While a switch lags by over 250 ms, four small synced writes a second, which no change waits for. A switch that stays away costs 8 bytes a group, and 128 MiB at most.
