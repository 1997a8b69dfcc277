# A connection through a floating IP died at a migration that followed a failover

Status: fixed

**Found by** the tester of packets.

**How it showed.** If the guest spoke first after the failover, the session stopped for good at the next migration.

**Cause.** The new gateway took whoever spoke first for the opener, and vouched for that.

**Fix.** The gateway's entry records what the port's switch says of the opener, and that outranks the tracker's direction.

**Test.** `GatewayMemoryTest.aConnectionFromOutsideSurvivesAFailoverAndThenAMigration`. It fails without the fix.
