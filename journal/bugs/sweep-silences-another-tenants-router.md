# A guest's sweep silences another tenant's IPv6

Status: fixed

**Found by** the tester of packets.

**How it showed.** A guest sent one datagram to each of another tenant's 3,000 addresses. Afterwards half of the first pings from outside to that tenant got no answer.

**Cause.** All IPv6 neighbours counted as in use while one was, so each was asked for every 2 s. That spent the allowance that the physical router shared.

**Fix.** Use is counted for each address. Solicitations from Tern's own gateways have an allowance apart. A full table no longer forgets the physical router. Gateways still share their allowance at one router.

**Cost.** None.

**Test.** `NextHopsTest.useIsCountedForEachIpv6Neighbour` and `gatewaysDoNotSpendThePhysicalRoutersAllowance`.
