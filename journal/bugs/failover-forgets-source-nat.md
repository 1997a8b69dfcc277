# After a failover, replies to a router's address are dropped until the guest sends again

Status: open

**Found by** the audit of 0.4.0.

**How it showed.** An idle connection to the outside hears nothing from its server after a failover, or after the move back. It goes on once the guest
sends, as the packet model demands. If the old gateway had given it another port, because two guests used the same, it is lost.

**Cause.** Only the old gateway knew which guest an outside port stood for. OpenFlow has no message that exports or imports a tracked connection, and
a gateway that has died could not send one.

**Fix.** None. It needs a standby gateway that sees every connection open. A floating IP avoids it.

**Test.** `GatewayTest.aServerReachesItsClientThroughARoutersAddressAfterAFailover`, which is expected to fail.
