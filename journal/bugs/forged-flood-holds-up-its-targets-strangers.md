# A flood from forged addresses holds up its target's new associations and IPv6 errors

Status: open

**Found by** the authors of [two](refused-packets-spend-the-allowance.md) [fixes](ipv6-errors-go-by-their-source.md).

**How it showed.** After 20,000 packets from ever new addresses, the agent takes none from an honest stranger for that port. Open associations go on, and other ports lose nothing.

**Cause.** All strangers share one allowance for each port or outside address.

**Fix.** None was built. Until the agent has read it, the first packet of an honest stranger looks like any of the flood's, and reading is what the allowance bounds. A larger one would take the agent's time from other tenants.

**Test.** `AssociationTrackerTest.anHonestStrangerReachesAFloodedPort` is expected to fail. `aFloodFromEverNewStrangersCostsOtherPortsNothing` passes.
