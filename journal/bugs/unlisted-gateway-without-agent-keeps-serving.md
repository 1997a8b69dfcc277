# After a restore, a lost gateway that nobody lists again serves its old tenant while its agent is down

Status: open

**Found by** the author of [the fix for lost gateways](lost-gateway-keeps-an-address.md), at its limit.

**How it showed** A switch became a gateway after the backup, and was cut off from the controllers during the restore. Nobody listed it again, so another tenant got one of its addresses.
Before agents yielded to a restored cluster, the former tenant got 16 of 20 connections. With the agent down nothing yields, so the same must be expected. That case was not run.

**Cause** The restored log has never heard that this switch is a gateway, and holds no address for it. Only the switch's agent can shut the address, when it [hears the new gateway's claim](cut-off-gateway-serves-moved-addresses.md).

**Not built** To hold every external network until every switch has confirmed the restore. [One dead hypervisor would then stop all allocations](../absent-switches.md#what-was-chosen), and a switch that was registered after the backup would still be missed.
[The manual](../../docs/recovery.md#restore) has the operator list such gateways again before any token is given out.

**Test** No test shows this. `RivalsTest.aRestoredClustersClaimShutsTheRouterForAsLongAsItIsRepeated` has the agent that runs, and `HeldRangesTest` the gateway that is listed.
