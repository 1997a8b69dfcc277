# After a partition, a migration darkened the holder of a shared address

Status: fixed

**Found by** the tester of clients.

**How it showed.** The port that had announced last got nothing after it had migrated.

**Cause.** A partition leaves two owners with one stamp. If the destination's agent heard the rival's claim first, the port stood by, and its own
claim was not later.

**Fix.** A port's own check also beats a rival's claim with the same stamp.

**Test.** `SharersTest.anOwnerThatHasARivalKeepsTheAddressWhereItMigratesTo`, which fails without the fix.
