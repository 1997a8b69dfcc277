# A gateway dropped packets if the physical router took half a second to answer ARP

Status: fixed

**Found by** reading the agent, after the packet model's seed 9103 lost a SYN-ACK on the kernel datapath.

**How it showed.** Both of the gateway's trackers had passed that packet, so it was lost on the way to the uplink. That this bug lost it is likely, and not proven.

**Cause.** A packet waits in the agent while its next hop is unknown, and was dropped after 500 ms. The router is asked again only after 2 s.

**Fix.** A packet for the router of IPv4 waits for 5 s.

**Test.** `NextHopsTest.aPacketWaitsForARouterThatAnswersOnlyTheSecondRequest`, which fails without the fix.
