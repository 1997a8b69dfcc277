# A refusal told a tenant the pool of an external network

Status: fixed

**Found by** the tester of clients.

**How it showed** A tenant asked for an outside address that was not in the pool, and the 400 gave the pool.

**Cause** `OutsideAddressAllocator` wrote one message for every caller.

**Fix** From feature level 6, only an operator is told the pool. It waits for the level, since answers are kept in the state.
A near miss also [gave the network's name](hint-names-external-network.md).

**Test** `ReleasedAddressesTest.aTenantIsNotToldThePool`, which fails without the fix.
