# One tenant's read of the past kept other tenants' reverts out

Status: fixed

**Found by** a tester of limits, in 0.8.0.

**How it showed.** While one tenant read far back, another's revert was not saved in 55 s. Its 429s came after 10 to 28 s, and blamed its own requests. An operator's read held up all operators' traces and dry runs alike.

**Cause.** All tenants' searches had one thread, and a job kept it to its end. A request was found overdue only when its turn came.

**Fix.** Each search has a virtual thread, and they take turns of 5 ms: the tenants' on one processor, and the operators' on another. A timer refuses what waits behind its own tenant. A moment that is too old is refused by the blocks' heads alone. The last results of 64 searches are kept, and not of one.

**Test.** `PastSearchesTest.aLongOneHoldsUpOnlyItsOwnTenant`.
