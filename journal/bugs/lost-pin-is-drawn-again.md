# A balanced connection can lose its member with its pin

Status: open

**Found by** the prototype of the load balancers, and again by using them.

**How it showed.** A TCP connection was open when a member joined. Its client then migrated and sent, and the new member reset the connection.
A restart of the client's switch or a gateway's failover does the same. So does a member that drains meanwhile.

**Cause.** Only the client's switch or the gateway knows which member has a connection. If that forgets, the member's next packet tells it again.
A packet of the client that comes first is drawn among today's members. Open vSwitch cannot import a tracked connection.

**Fix.** None without a worse cost. See [balancers](../balancers.md#the-limits-that-stay).

**Test.** `BalancerTest.aConnectionStaysWithItsMemberIfTheClientSpeaksFirstAfterItsSwitchForgot`, which is expected to fail.
