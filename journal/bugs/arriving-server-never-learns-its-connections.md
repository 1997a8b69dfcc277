# A failover in the middle of a live migration stalled a server's connections

Status: fixed

**Found by** the packet model.

**How it showed.** A guest with no egress rule ran on its destination, and its connections from outside worked. Then the gateway changed. Nothing that the
guest sent left, until the client sent again. A migration or restart of a client inside did the same.

**Cause.** The destination remembers no incoming TCP until the guest's own packet has made an entry. A packet that may pass only as a reply made none, so
such a server depended on the other end for the whole migration.

**Fix.** There such a packet makes an entry with no owner. It proves nothing, but shows that the guest has arrived, so the next incoming packet is remembered.

**Test.** `GatewayMemoryTest.aConnectionFromOutsideSurvivesAFailoverInTheMiddleOfAMigration`. It fails without the fix.
