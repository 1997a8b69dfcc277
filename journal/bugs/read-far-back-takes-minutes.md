# A read far back in a busy cluster took over a minute

Status: fixed

**Found by** the author of reverts, in 0.8.0.

**How it showed.** Reading one tenant took 0.9 ms for each second of a cluster with 2,000 changes a second, which is 80 s for a day.

**Cause.** Each block that had anything of the tenant was inflated whole.

**Fix.** Such blocks are [in eight lanes](../revert.md#time-and-memory-of-a-search). By the same count a day takes 18 to 27 s.

**Test.** `PastLanesTest.aSearchReadsOnlyItsLaneUnlessTheBlockHasItsId`.
