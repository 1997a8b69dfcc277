# After a restore, a cut-off gateway went on serving an IPv6 prefix that another tenant had

Status: fixed

**Found by** a reading of the code, before IPv6 was released.

**How it showed** A restored cluster gives a prefix to another tenant, and nobody gets the former router's IPv4 address. The old gateway then passed the prefix's packets both ways, though its agent ran.
An ordinary failover was safe: the router's address moves too, and its claim shuts the whole router.

**Cause** [Claims](cut-off-gateway-serves-moved-addresses.md) listed only IPv4 addresses.

**Fix** A claim says how long its entries are, and one of 8 bytes is a prefix. Agents of 0.5.0 neither send nor hear claims, so the form was free to change.
Prefixes have a table of their own, which the agent reads at other times. It claims them, and yields to a claim of one, only by a reading that is no older than its group. Otherwise it could shut a prefix's rightful gateway.

**An option that lost,** by reasoning alone: to fold a prefix into 32 bits and list it among the addresses. Two clusters with different pools on one link could then shut each other's routers.

**Cost** One broadcast every 2 s for each 64 prefixes.

**What is left** [The old gateway must hear the new one](unlisted-gateway-without-agent-keeps-serving.md).

**Test** `CutOffGatewayTest.itYieldsToARestoredClusterThatHasOnlyItsPrefix` sends a real gateway such a claim, and fails without the fix. No test does it in a whole restore. In a trial of one, the old tenant neither got nor sent a packet. The new one's guest, at the same address, was reached only after 22 s, since the physical router still had the old router's MAC for it.
`itYieldsAPrefixToItsHeir` has the failover, and `GatewayFencingTest` the readings that are out of date.
