# Flows from an address pair pass to a port's next instance

Status: open

**Found by** the tester of the fixes for guests.

**How it showed.** A guest opened UDP flows from a shared address and from a range among its pairs. With no ingress rule, the port's next instance got the answers. So did a new port with the same pairs. Both need an egress rule that allows the flow.

**Cause.** Peers know such an address by no port's identity, so that its connections survive a move between ports. They go on vouching for it.

**Fix.** None was built. [The fix for a port's own addresses](next-instance-inherits-flows.md) does not reach these. Give the next instance other pairs.

**Test.** `OpenersTest.aPortsNextInstanceInheritsNoFlowOfItsAddressPair`, which is expected to fail.
