# A stale ARP cache darkened an address that stopped or started being shared

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** A shared address became its holder's own `ip`, or a deleted port's address became a shared one. A Linux neighbour then got no ping through for about 40 s.

**Cause.** A frame was not sent on to whoever has its destination IP if either its MAC or that IP was a shared address's.

**Fix.** Both are readdressed now, with two exceptions where the MAC is a choice. A frame to a shared MAC with another IP has that address as its next hop.
And what a port with address pairs sends to a shared address goes to the MAC that it names, as a load balancer needs. So such a port's stale cache still does harm.

**A mistake on the way.** At first only packets from a range among the pairs were spared. The tester of the packet fixes found that a balancer's own health checks were lost.

**Test.** `GuestsTest.aNeighbourReachesAnAddressThatStopsOrStartsBeingShared` fails without the fix. `theMacDecidesForASharedNextHopAndForALoadBalancer` holds the exceptions.
