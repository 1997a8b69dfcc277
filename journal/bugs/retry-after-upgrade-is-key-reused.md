# A retry across the rise of the feature level got 409 `key-reused`

Status: fixed

**Found by** the testers of storage and of the operator's tools.

**How it showed** A write-back with `revision` was saved at level 4, and the same bytes were refused at level 5.

**Cause** A lower level drops the `revision` that it ignores, and the kept answer has the hash of what is left.

**Fix** After `key-reused`, `EarlierAnswers` asks the log about the forms that lower levels would have saved, and takes an answer only if it was saved at such a level. The first fix took no refusals, as a tester of the fixes found. They name no group, so one is taken if the cluster ever was at such a level. A member also catches up before it drops a `revision`, so a lagging one cannot drop a guard that the cluster honours.

**Test** `SubmitterTest.aRetryAfterTheLevelHasRisenGetsTheFirstAnswer`, which failed without the fix.
