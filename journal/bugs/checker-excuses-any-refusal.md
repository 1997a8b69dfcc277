# The checker started a change's 10 s again at any 429 or 503

Status: fixed

**Found by** the review of tests that were loosened after they had failed.

**How it showed.** A cluster could refuse a change for a minute, with a majority and no overload, and pass. If it never saved the change, nothing was judged at all. The audit's judge of the load forgave every 429 too.

**Cause.** The rule was written for floods, and applied to every run.

**Fix.** A 429 counts only with `--overloaded`, which the overload scenario sets, or for a bully. A 503 counts only with `--majority-lost`, and if no change was saved in the second before it. A change that is still turned away after its time is late. The audit forgives a 429 only inside an overload that it has caused.

**Test.** `CheckTest.aRefusalExcusesADelayOnlyIfTheRunHadItsCause`, `a503ExcusesNothingWhileOtherChangesAreSaved` and `aChangeThatIsTurnedAwayForGoodIsLate`.
