# A machine's call through a router waited for its guest's migration to end

Status: fixed

**Found by** `ProviderModelTest`, in round 121 of seed 0.

**How it showed.** A physical machine opened a TCP connection through a provider network's router, to a guest of another network that already ran at its migration's destination. The SYN-ACK was lost.

**Cause.** A destination stores no SYN until the port is bound there, so the SYN-ACK is an unproven reply. `Segments.barred` drops it on the router's gateway, which tracks nothing and cannot see that the sender is arriving.

**Fix.** The sender's switch withdraws the claim from an arriving port's SYN-ACK that is on its way to the router's gateway. That takes two more rules for such a subnet.
As on the segment itself, an arriving guest can then send a SYN-ACK that nobody asked for, to a machine that its ingress rules let in, until the port is bound there.

| Rejected, by reading the rules | Why |
| --- | --- |
| The gateway lets out every unproven SYN-ACK | Other senders can make one. A guest that has lost its egress rule keeps the entry of its guess, so the tracker calls such a segment valid, and its ingress rules alone would let it out for good |

**Test.** `ProviderNetworkTest.aMachineCallsThroughARouterAGuestThatHasJustMoved`, which fails without the fix.
