# A second migration lost all of a lagging sender's packets

Status: fixed

**Found by** the tester of packets.

**How it showed.** They were lost from the first step of the second migration, back or onward.

**Cause.** The switch that the sender still believed in passed packets on to only one of the places where the guest could be.

**Fix.** Each of a migrating port's switches relays to wherever else the guest may be. A relayed frame is still never relayed again.

**Test.** `LiveMigrationTest.aSenderThatLagsAWholeMigrationBehindLosesNothing`. It fails without the fix.
