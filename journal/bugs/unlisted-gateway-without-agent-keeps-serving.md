# After a restore, a lost gateway that nobody lists again serves its old tenant while its agent is down

Status: open

**Found by** the author of [the fix for lost gateways](lost-gateway-keeps-an-address.md), at its limit.

**How it showed** A switch became a gateway after the backup, and was cut off from the controllers during the restore. Nobody listed it again, so another tenant got one of its addresses.
Before agents yielded to a restored cluster, the former tenant got 16 of 20 connections. With the agent down nothing yields, so the same must be expected. That case was not run.

**Cause** The restored log has never heard that this switch is a gateway, and holds no address for it. Only the switch's agent can shut the address, when it [hears the new gateway's claim](cut-off-gateway-serves-moved-addresses.md).

**What is fixed** Rules cannot read the list in a claim. So a restored cluster's gateways also send a notice for each address, as ARP with operation 25: once when they get it, and then four every 2 s in turn.
Each gateway's agent leaves a `learn` rule behind, by which the switch itself shuts the router of an address that another cluster gives notice of. An agent that has run for 10 s lifts that, and goes by the claims.
A notice for an IPv6 prefix has its 64 bits in ARP's two addresses, and no sender's MAC. One base rule joins the halves and looks the prefix up, and the same `learn` rule does the rest.

From level 8, no address or prefix is allocated until every switch has confirmed the new history, or is deleted and forgotten. That covers the switches of the backup, those that are registered before all of them have confirmed, and those that are registered with `adopt_from`. None need be listed as a gateway (`HeldRangesTest`).

**Cost** After a restore or a recovery, one dead hypervisor stops allocations until it is forgotten. An operator can still name addresses.

**What is left** A gateway whose switch was registered after the backup, and is not registered again. No saved state knows of it. A further step to confirm the gateways would ask the operator only what adopting the switches asks already. The notices must reach the old gateway, and an agent of 0.6.0 must have run there since its switch started.
So [the manual](../../docs/recovery.md#restore) still has the operator register such switches again.

**Test** `CutOffGatewayTest.withoutItsAgentItYieldsToARestoredClusterUntilTheAgentFindsThatGone` has a real switch obey a notice, and `RivalsTest` has a gateway send one. No test does both in one restore.
In `CutOffGatewayTest`, `itYieldsThatPrefixWithoutItsAgentToo` does the same for a prefix, and `itYieldsAnAddressThoughItMissesTheNotice` is expected to fail.
