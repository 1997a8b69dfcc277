# A tenant could reach a tunnel's end through its way out

Status: fixed

**Found by** the audit of 0.4.0.

**How it showed.** It was a stated limit: if the external network led to a hypervisor's tunnel address, a guest could send into any tenant's network.

**Cause.** A switch believes whatever reaches its UDP port 6081, and a gateway sent there like anywhere else.

**Fix.** Nothing leaves for UDP port 6081. A rule for each tunnel address was rejected: a gateway would hold thousands, and every new switch would
rewrite them all. Replies are not exempt, as a forged question would open the way. Later fragments still leave, but they have no ports, and make no
datagram without their first.

**Test.** `GatewayTest.nothingLeavesForATunnelsPort`. It fails without the fix.

**Cost.** Guests cannot run Geneve on its usual port to the outside, or answer a UDP client whose source port is 6081.
