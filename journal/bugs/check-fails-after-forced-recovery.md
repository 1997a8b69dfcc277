# `tern check` and `tern load` failed after any recovery

Status: fixed

**Found by** the tester of known bugs.

**How it showed.** Both exited with 1, as for a broken promise, though nothing was lost.

**Cause.** They asked for the group after their last one, which a new history skips.

**Fix.** The record notes the group to which the numbers skipped, and the replay starts a new history there.

**Test.** `LocalProceduresTest.aLoadAndTheCheckGoOnAfterTwoRecoveriesThatLostNothing`, which fails without the fix.

**Cost.** The record must end where the old history did, or the checker [says that it cannot judge](check-misses-unrecorded-history.md).
