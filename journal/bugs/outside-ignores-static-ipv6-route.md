# The outside did not reach a public IPv6 range behind an appliance

Status: fixed

**Found by** the tester of packets.

**How it showed.** The range's packets left, and 0 of 10 replies came back.

**Cause.** The gateway looked only for a port with the address.

**Fix.** If there is none it follows the router's routes, for packets and for solicitations. The next hop then owns the connection.

**Cost.** A scan of such a range leaves entries in the gateway's tracker and in the physical router's cache.

**Test.** `Ipv6Test.theOutsideFollowsAStaticRouteToARangeOfThePrefix`, which fails without the fix.
