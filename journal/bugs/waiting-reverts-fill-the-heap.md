# Reverts that waited for a dead switch ran an input controller out of memory

Status: fixed

**Found by** a tester of limits, in 0.8.0.

**How it showed.** A tenant of 60,000 ports reverted one port again and again, with `wait=installed`. A member with 1 GiB ended at 66 open requests.

**Cause.** The request kept its last plan until the wait ended, and the plan kept the earlier catalog and the frozen present one.

**Fix.** Only the operations and the shortfalls leave the search. They count against the caller's room for requests, as a change's body does, and after saving only the printed answer does. What a further try needs is in one bounded store for all tenants.

**Test.** `PastMemoryTest.revertsThatWaitHoldNoCopyOfTheirTenant`.
