# A revoked connection to the outside resumed after a failover and a migration

Status: fixed

**Found by** the packet model.

**How it showed.** A guest opened a connection through its floating IP. After a failover the server spoke first. The guest lost its egress rule, and
its switch then forgot the connection. If the guest's ingress rules let in its source port, its packets left again.

**Cause.** They passed its switch as replies that the gateway must prove, and the gateway went by its tracker's direction, which was back to front. It
had noted that the guest was the opener, but did not look at that note here. Any packet that claimed nothing also erased the note.

**Fix.** The gateway refuses an unproven reply of a connection that was opened inside. It notes that once, when the tracker has it the other way round, and
never clears it.

**Test.** `GatewayMemoryTest.aRevokedConnectionToTheOutsideStopsAfterAFailoverAndAMigration`. It fails without the fix.
