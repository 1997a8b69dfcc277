# The fix for heirs of a pair lost answers that 0.6.0 had carried

Status: fixed

**Found by** reading the caveats that [that fix](flows-of-a-pair-pass-to-its-heir.md) had added to the manual.

**How it showed.** An appliance had an idle flow through its router's address. A standby got the same pair, and the answers stopped until the appliance sent again.
And a server with no egress rule could not answer if its route led to an appliance on another network than the request had come from.

**Cause.** The gateway dropped a reply whenever the address's identity had changed, though the guest that had opened the flow was still there. The server knew the address's holders on one network only.

**Fix.** The gateway passes such a reply as unproven, so only a port that knows the flow takes it. The tunnel's bits for that claim already mean another from outside, so a source MAC of its own tells them apart.

A port also remembers the last holder on the network to which its router would send the answer, and vouches towards either. Each was there when the flow last sent, so no heir gains by it.

| Rejected, by reasoning alone | Why |
| --- | --- |
| Trust the network of the first answer | An heir that came before it would get the flow |
| Know an address by its last holder in the whole tenant | No rule leads from a network to its tenant, and a new one would pass the frozen estimate |

**Cost.** A route is looked up when a switch first sees a flow from an address that no port has.

**What is left.** [Flows whose other end forgets too](peers-forget-when-a-pairs-holders-change.md), and [further networks](answers-need-a-rule-on-an-unforeseen-network.md).

**Test.** `PairHeirsTest.idleFlowsGoOnWhenAnotherGuestComesToThePairAndWhenItLeaves` and `answersReturnThroughAnotherNetworkButNotToAnHeirThere`. Both fail without the fix.
