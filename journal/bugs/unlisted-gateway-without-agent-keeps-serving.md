# After a restore, a lost gateway that nobody lists again serves its old tenant if it cannot hear the new one

Status: fixed, but for a limit that [the guarantees](../../docs/guarantees.md#switches) state

**Found by** the author of [the fix for lost gateways](lost-gateway-keeps-an-address.md), at its limit.

**How it showed** A switch became a gateway after the backup, and was cut off from the controllers during the restore. Nobody listed it again, so another tenant got one of its addresses.
Before agents yielded to a restored cluster, the former tenant got 16 of 20 connections.

**Cause** The restored log has never heard that this switch is a gateway, and holds no address for it. Only the switch's agent can shut the address, when it [hears the new gateway's claim](cut-off-gateway-serves-moved-addresses.md).

**What is fixed** Rules cannot read the list in a claim. So a restored cluster's gateways also send a notice for each address, as ARP with operation 25: once when they get it, and then four every 2 s in turn.
Each agent with an uplink leaves a `learn` rule behind, by which the switch itself shuts the router of an address that another cluster gives notice of. At first only a gateway's agent did, so a switch that became one while its agent was down kept serving. Having every idle agent do so changed their tables at unforeseeable times, which `DoubtTest` noticed. An agent that has run for 10 s lifts that, and goes by the claims.
A notice for an IPv6 prefix has its 64 bits in ARP's two addresses, and no sender's MAC. One base rule joins the halves and looks the prefix up, and the same `learn` rule does the rest.

While a gateway's agent is down, the chassis controller that drives it sends its claims and notices, signed with its own key. It begins when the agent's pulse has lapsed, 5 s after its death.
That also serves a plain failover to such a gateway. A network may drop ARP's operations 24 and 25, so a restored cluster says everything in probes for duplicate addresses too: by ARP, or for a prefix by a neighbour solicitation.
No switch of this release answers such a probe, since that would draw the address's MAC to it.

| Not chosen | Why |
| --- | --- |
| The new gateway keeps the address shut | The old one would still get its packets |
| The new gateway's rules give notice when they are asked for the address | A router that knows the MAC asks only the old gateway, and rules cannot sign |
| The old gateway asks for its addresses, and yields to an answer | Rules' answers have no order and no signature |

From level 8, no address or prefix is allocated until every switch has confirmed the new history, or is deleted and forgotten. That covers the switches of the backup, those that are registered before all of them have confirmed, and those that are registered with `adopt_from`. None need be listed as a gateway (`HeldRangesTest`).

**Cost** After a restore or a recovery, one dead hypervisor stops allocations until it is forgotten. An operator can still name addresses.
A restored cluster's gateways broadcast twice as many frames.

**At adoption** Step 3 of the proof below is false where the old tenant has a port on a known switch, whose rules then name the lost gateway's tunnel address.
The dry run of an adoption now lists such addresses, and `tern adopt` refuses unless it is forced. It costs one more reading of each table.

That check missed a plain patch of `adopt_from`, a switch that was down, and a recovery that keeps the cluster's id. So from level 10 the evidence is also taken where it would be destroyed.
Before a chassis controller replaces a table that may be of a lost history, it tells the input controllers the tunnel addresses in it. They log those before they count the switch's confirmation.
One that no switch has had holds every free address, until it is registered or `tern forget` names it. A table that had only lagged does not count after a recovery.

| Not chosen | Why |
| --- | --- |
| Refuse a plain patch too, and a switch that cannot be read | A switch that is registered with `adopt_from` can never be read first, so operators would learn to force. A recovery has no step to refuse |
| Leave such a table alone until an operator has spoken | Revocations would wait on that switch, and a chassis controller knows only its own shard's addresses |

The addresses are lost if that controller dies after its write, and no input controller has heard them or lives to log them. Each other table that names the switch is a further chance.

**What is left** A gateway whose switch was registered after the backup, is named by no table that is read, is not registered again, and hears none of the new gateway's broadcasts.
So [the manual](../../docs/recovery.md#restore) has the operator register such switches again.

**Why no fix can be whole** Let no frame pass between that gateway and any part of the restored cluster, and compare three runs.

1. The gateway is cut off from the controllers, and nothing is restored. It must go on serving, since an outage flushes no rule.
2. The same, but the cluster is restored. The gateway hears the same as in 1, so it serves.
3. The cluster is restored, and there never was such a gateway. It must allocate in the end. It hears the same as in 2, so it allocates there too, and any free address may be the gateway's.

Only the operator can tell 2 from 3. A step to confirm the gateways would ask what adopting the switches asks already.
A lease on a gateway's rules would break 1.

A later reading tried to break what is left of the proof.

| Attack | Result |
| --- | --- |
| Name every gateway on every switch | It narrows the case, but a gateway can come while all the others are cut off, or after they have been replaced. The runs are then as before |
| Let a new gateway serve only once a backup knows it | An older backup can be restored |
| Allocate only addresses that the lost history cannot have reached | An operator can name any address, and a pool is finite |
| Ask on the uplink before allocating | By the premise, no frame passes |
| Have the physical router choose | It is no part of Tern. One that takes routes from the gateways could, and would be the witness that the premise excludes |

It stands.

**Test** `NewHistoryTest.aSwitchThatOnlyTheLostHistoryHadHoldsOutsideAddresses` plays the three ways, and `UnknownSwitchesTest` the hold. In `CutOffGatewayTest`, a real switch with no agent obeys a notice for an address, for a prefix, and after it became a gateway without its agent. `GatewayFencingTest` has a gateway send one.
`LostGatewayTest` restores a cluster and gives the address away, with both agents dead and only plain ARP passing. It fails without the controller's part, and without the plain forms. `SignedClaimsTest` has a controller's signature.
`itServesUntilANoticeReachesIt` shows the limit, and `RecoveryTest.aTableThatNamesAnUnregisteredSwitchIsAdoptedOnlyByForceOrOnceThatIsRegistered` the refusal. In one whole restore on real switches, with the lost gateway's agent dead, the former tenant got none of 20 flooded datagrams, and the new one all.
