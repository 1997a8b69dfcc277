# A tenant could choose another's MAC on a segment

Status: fixed

**Found by** a tester of the clients and the state machine, in 0.8.0.

**How it showed.** One tenant's port was deleted. Another tenant patched its own port to that MAC, and got the IPv6 address too. The first tenant's revert was then refused.

**Cause.** Every MAC that starts with `06:74` passed for one that Tern had allocated.

**Fix.** From level 10 it passes only if the change allocates it, if it follows from the port's own key, if the port has it on a segment already, or if a revert restores it. So a tenant cannot bring it along from an overlay network either.
A MAC also waits for lagging switches, as an address does.

**Test.** `SegmentOwnersTest.aTenantChoosesNoMacThatLooksAllocated` and `aMacWaitsToo`.
