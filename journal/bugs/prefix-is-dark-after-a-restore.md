# After a restore, a prefix that passes to another gateway can be dark for half a minute

Status: fixed

**Found by** a trial of [a restore](cut-off-gateway-serves-a-lost-prefix.md).

**How it showed.** The new guest was reached only after 22 s.

**Cause.** The physical router keeps the former router's MAC.

**Fix.** A gateway announces the addresses of each prefix that comes to it, and those of ports that follow within 45 s, which is the longest that a router trusts a MAC by default.
The next agent knows which prefixes were there, so it announces those that came while none ran.

**Cost.** A failover now sends three announcements for each public address, at up to 512 a second. The agent reads the addresses of up to 16 new prefixes a second.

**Test.** `PrefixAnnouncerTest`. On the real programs, a prefix that passed to another router was reached at once. The restore itself was not run again.
