# A forged source from outside took datagrams through a closed group

Status: fixed

**Found by** the tester of packets.

**How it showed.** An outside host sent to a floating IP with another port's inside address as the source. The answers reached that port, which
allowed no ingress.

**Cause.** A connection from outside had no identity in its label, so its replies were vouched for wherever they went.

**Fix.** The outside has an identity, so only what goes to the way out is vouched for. The gateway also drops what comes from the router's own
subnets, which could otherwise meet a `remote_cidr`.

At first that also dropped the ICMP errors of outside routers with such an address, which would have hidden a path's MTU. They pass.

**Test.** `GatewayTest.anAnswerToTheOutsideOpensNoPortInside` and `nothingComesInFromOneOfTheRoutersOwnAddresses`. They fail without the fix.

**Cost.** A gateway caches a verdict for each outside sender to a floating IP, as the port's switch already did.
