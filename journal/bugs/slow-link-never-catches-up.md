# A member on a slow link never caught up

Status: fixed

**Found by** the tester of the known bugs.

**How it showed.** A snapshot that took six minutes to copy was given up after five, and began again from nothing.

**Cause.** The leader's offer of a snapshot is one request, which is answered after the whole copy, and it had a fixed time limit.

**Fix.** The five minutes run from the last piece that the member asked for. With no limit at all, an offer that was dropped would never be repeated.

**Test.** `SnapshotTransferTest.aCopyThatGoesOnIsNotGivenUp`, which fails without it (`tools/mutants 1 copying-for-as-long-as-it-takes`).
