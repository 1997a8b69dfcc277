# `tern check` raises a false alarm after two recoveries in a row

Status: open

**Found by** the tester of the fixes to answers and commands, as a way round [an earlier fix](check-fails-after-forced-recovery.md).

**How it showed.** Two new histories began between two runs of `tern load`, and nothing was lost. The check reported `prefix` and `right-answers`. The cluster itself was right.

**Cause.** Each new history moves the next keys on from where they stand, by an amount that depends on its first group. The record knows only the last history's, so the replay gives out other keys.

**Fix.** None. The cluster keeps no trace of the history between, so no record can have it. Moving the keys to a place that depends on the last history alone would let them land beside
those of a lost one, which is what the move prevents. Run `tern load` between two recoveries.

**Test.** `LocalProceduresTest.theCheckPassesAfterTwoRecoveriesInARow`, which is expected to fail.
