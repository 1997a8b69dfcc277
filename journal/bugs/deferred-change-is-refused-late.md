# In an overload, a few refusals take up to 4.5 s

Status: open

**Found by** a reader of [the one verdict](../one-verdict.md), and by the benchmark: two cold starts at 20,000 changes a second had a 429 after 4.1 and 4.2 s, which were not traced. They may have [missed their verdicts](deferred-change-misses-its-verdict.md), which is mended.

**Cause,** of the known case. A change that the log defers after it has waited 850 ms can no longer be refused within the second. It stays for the chance of being saved, and is refused at 4.1 s if it was not.

**Test.** `QuickRefusalsTest.norDoesOneThatHasWaitedForTheLogFirst` allows 0.2% of such refusals, where the model has 0.11%. `norDoTheLastFewOfThose` allows none, and is expected to fail.
