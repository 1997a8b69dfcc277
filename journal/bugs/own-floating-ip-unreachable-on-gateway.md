# A guest on its gateway could not reach its own floating IP

Status: fixed

**Found by** the tester of packets.

**How it showed.** It could from any other hypervisor.

**Cause.** OpenFlow skips an output to the port that a packet came from.

**Fix.** A packet that has come in through the gateway has no such port.

**Test.** `GatewayTest.aGuestOnItsGatewayReachesItsOwnFloatingIp`. It fails without the fix.
