# The answer to a request from the middle of a migration waits for its client after a failover

Status: open

**Found by** the tester of clients and connectors.

**How it showed.** A client connected to a server with no egress rule between steps 2 and 3, sent one request, and waited. After a later failover the answer
did not arrive until the client sent again.

**Cause.** The destination [remembers incoming TCP](arriving-server-never-learns-its-connections.md) only once the guest's own packet has made an entry. Neither tracker
makes one for a SYN-ACK (`tcp_valid_new` in Open vSwitch's `lib/conntrack-tcp.c`), so the handshake and the request teach it nothing. Then
[both ends have forgotten](connection-stalls-when-both-ends-forget.md).

**Fix.** None was built. Remembering the SYN would spoil the entry whenever the guest still runs on the source: the tracker would see one half of the connection,
and reject the other once the guest arrives. The agent could tell the rules that a port has arrived, but that would race with the guest's first connections.

**Test.** `GatewayTest.aRequestInTheMiddleOfAMigrationIsAnsweredAfterAFailover`, which is expected to fail.
