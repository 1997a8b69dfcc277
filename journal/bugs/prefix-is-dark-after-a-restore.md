# After a restore, a prefix that passes to another gateway can be dark for half a minute

Status: open

**Found by** a trial of [a restore](cut-off-gateway-serves-a-lost-prefix.md).

**How it showed.** The new guest was reached only after 22 s.

**Cause.** The physical router keeps the former router's MAC.

**Fix.** Addresses are [announced](ipv6-misses-failover-after-new-address.md) only when the MAC changes on one gateway. Doing so whenever a prefix arrives was not tried.

**Test.** None.
