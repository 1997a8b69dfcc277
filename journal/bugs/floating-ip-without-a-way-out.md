# A floating IP let packets in after its router had lost its way out

Status: fixed

**Found by** the audit of 0.4.0.

**How it showed.** It was a stated limit: packets came in, and none went back.

**Cause.** A floating IP's inbound rules did not depend on the router.

**Fix.** The entrance is a rule of the router, for its own external network, and floating IPs use it.

**Test.** `GatewayTest.aFloatingIpLetsNothingInOnceTheWayOutIsGone`. It fails without the fix.
