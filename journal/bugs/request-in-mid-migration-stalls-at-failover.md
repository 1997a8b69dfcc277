# The answer to a request from the middle of a migration waited for its client after a failover

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** A client connected to a server with no egress rule between steps 2 and 3, sent one request, and waited. After a later failover the answer
did not arrive until the client sent again.

**Cause.** The destination [remembered incoming TCP](arriving-server-never-learns-its-connections.md) only once the guest's own packet had made an entry. Neither tracker
makes one for a SYN-ACK (`tcp_valid_new` in Open vSwitch's `lib/conntrack-tcp.c`), so the handshake and the request taught it nothing. Then
[both ends had forgotten](connection-stalls-when-both-ends-forget.md).

**Fix.** The destination remembers a client's first segment after the SYN, and flags the entry, since the guest may still run on the source. The kernel checks no window
of a connection that it picks up in the middle. The user-space tracker does, and falls behind once the client has sent 64 kB. So a segment that does not fit a flagged
entry is judged by its headers if it is the client's, and ends the entry if it is the guest's. The switch then knows what it did before this fix: nothing.

**Tried and rejected.** Remembering alone, with no flag, stalled three of the four uploads in the second test. The SYN is not remembered, as the kernel would check the windows
of that entry. The agent could tell the rules that a port has arrived, but that would race with the guest's first connections.

**What is left.** The user-space tracker keeps an entry for only 30 s until each end has acknowledged a segment of the other (`CT_TM_TCP_OPENING`). So there an answer that takes longer
can still meet two ends that have forgotten, as after any migration.

**Test.** `GatewayMemoryTest.aRequestInTheMiddleOfAMigrationIsAnsweredAfterAFailover` fails without the fix. `anUploadBeforeTheGuestHasMovedSpoilsNoConnection` tries it for stalls and leaks.
