# After a failover, replies to a router's address are dropped until the guest sends again

Status: open

**Found by** the audit of 0.4.0.

**How it showed.** An idle connection to the outside hears nothing from its server after a failover, or after the move back. It goes on once the guest
sends, as the packet model demands. If the old gateway had given it another port, because two guests used the same, it is lost.

**Cause.** Only the old gateway knew which guest an outside port stood for. Open vSwitch [cannot import a tracked connection](connection-stalls-when-both-ends-forget.md), and
a gateway that has died could not send one.

**Fix.** For TCP. When a router gets another gateway, each guest's agent sends it an empty segment for each connection that it has opened, with a wrong sequence number.
The guest answers its server with a true acknowledgement, and that makes the new gateway's entry. It passes the rules like any packet, so no revoked flow lives on. A server's data arrived 3.4 s after a move.
A guest whose own firewall drops such a segment gains nothing. The cost is three segments for each connection, a reading of the hypervisor's connections for each of the three, and one more monitor on each switch.

UDP has nothing that makes a guest speak, so it still waits. The reply names only the router's address and a port, so no rule on a new gateway can tell whose it is. Offering it to all of the router's guests would show one guest's data to
another that used the same port. A floating IP avoids it.

These were weighed, and none was built:

| idea | why not |
| --- | --- |
| A range of outside ports for each guest | It names the guest, but not the guest's own port, which only the old gateway knew. Sixteen bits cannot hold both: Linux alone draws from 28,232 |
| The same, with the guest's switch translating the port | The connection would then die at each migration, which today it survives |
| The guests' agents replay their flows to the new gateway | They cannot read TCP's sequence numbers, so the new entry's window would refuse the true segments |
| Gateways tell each other of every connection | It would work. It costs the agent a packet for each connection, and needs a private channel between gateways, which Tern lacks |

**Test.** `GatewayMemoryTest.aServerReachesItsIdleTcpClientThroughARoutersAddressAfterAFailover` failed without the fix. It also failed now and then while it shared its source port with an earlier test, whose connection the server still had:
the old gateway then gave it another outside port. That was seen in both of two such runs, and in neither of two others. For UDP there is `GatewayMemoryTest.aServerReachesItsClientThroughARoutersAddressAfterAFailover`, which is expected to fail.
