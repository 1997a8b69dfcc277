# A gateway asked for idle neighbours by ARP for an hour

Status: fixed

**How it showed.** A guest sent one datagram to each of 1,000 hosts of the external network. The gateway then sent hundreds of ARP requests a second.

**Cause.** The agent did not know which neighbours were in use, and asked each every 2 s.

**Fix.** It reads the ages of their rules, and asks only the router and those that have just had a packet. The others are forgotten after 30 s.

**Test.** `NextHopsTest.onlyTheRouterAndNeighboursInUseAreAskedAgain` and `WayOutTest.aGatewayAsksForANeighbourOnlyWhileItIsInUse`.
