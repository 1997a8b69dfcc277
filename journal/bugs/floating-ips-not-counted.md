# Floating IPs' rules were never counted against their gateway

Status: fixed

**Found by** the tester of overload.

**How it showed** 300 changes of 100 floating IPs each were all admitted for one slow gateway, and took up to 15 s.

**Cause** The estimate added a resource's own rules to the change's work, and not to its switch's.

**Fix** From feature level 6 they count for the switch, for outside addresses and for ports that come, go or move. Counting them for ports
that stay would have tripled the estimate of a subnet move.

**Test** `GatewaysTest.floatingIpsCountAgainstTheirGateway`. It fails without the fix.

**Cost** A change that brings over 25 ports to one switch now counts as large. It was over 50.
