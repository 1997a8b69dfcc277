# The answer to a request from the middle of a migration waits for its client after a failover

Status: open

**Found by** the tester of clients and connectors.

**How it showed.** A client connected to a server with no egress rule between steps 2 and 3, sent one request, and waited. After a later failover the answer
did not arrive until the client sent again.

**Cause.** The destination [remembers incoming TCP](arriving-server-never-learns-its-connections.md) only once the guest's own packet has made an entry. Neither tracker
makes one for a SYN-ACK (`tcp_valid_new` in Open vSwitch's `lib/conntrack-tcp.c`), so the handshake and the request teach it nothing. Then
[both ends have forgotten](connection-stalls-when-both-ends-forget.md).

**Tried and undone** (commit `1b1b7a99`). The destination remembered a client's first segment after the SYN. If the guest still runs on the source, the user-space tracker then sees one half of
the connection, and falls behind after 64 kB: three of four uploads stalled. So the entry was flagged. A segment that did not fit it was judged by its headers if it was the client's,
and ended the entry if it was the guest's. That made the test pass on both datapaths, but the tester of the packet fixes found two new faults in user space:

- After an upload in mid-migration, a request from *after* the migration no longer taught the destination, so its answer stalled at a failover, 5 times of 5.
- A connection that was closed in mid-migration left its entry. The next one between the same ports lost its SYN-ACK, 6 times of 12. That broke the promise that a migration loses no packet.

Both come from an entry that is made before the guest has arrived, and no rule can remove one at step 3. The agent could tell the rules that a port has arrived, but that would race with the guest's first connections.

**Test.** `GatewayMemoryTest.aRequestInTheMiddleOfAMigrationIsAnsweredAfterAFailover`, which is expected to fail. `anUploadBeforeTheGuestHasMovedSpoilsNoConnection` and
`aRequestAfterAMigrationIsRememberedThoughThereWasAnUploadDuringIt` guard against the next attempt's faults.
