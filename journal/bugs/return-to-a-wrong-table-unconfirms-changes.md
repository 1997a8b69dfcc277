# Installed changes read as not installed once their tenant returned to a dead switch with a wrong table

Status: fixed

**Found by** the tester of the core's fixes.

**How it showed.** A switch was found empty, and died unfilled. Its chassis replicas restarted, and [the tenant was moved off](wrong-dead-table-holds-up-tenant-that-left.md). Its next changes read as installed.
It then got a port on that switch again. Those changes now read as not installed, also after it had left once more.

**Cause.** `SpoiledTables` kept one group for each tenant that had left a wrong table: its last there. A return erased that, and so the time between the two stays.
The same happened while the replica that had found the table wrong still ran, since it lists the tenants that the switch carries now.

**Fix.** The first guess was that each stay must be remembered. But the memory of a wrong table only has to take back what the switch had confirmed, and the lacks answer for all that came later.
So one group is kept for the switch, after which it has confirmed nothing. While the first replica runs, its own lacks tell which changes lie between two stays.
A tester then saw a change that the switch had lost read as installed once its tenant had left, and as not installed at its return. It now stays so until the switch has confirmed the leaving. At first that also held the older changes of a tenant that had only come and gone since. [During its stay](visit-to-a-wrong-table-unconfirms-changes.md) they were still held.
Freeing such tenants at first let a restarted input controller call lost changes installed. All that its first report names now count as having lost them.

**Test.** `InstallsTest.aChangeStaysInstalledWhenItsTenantReturnsToAWrongTable`, `alsoWhileItsAccuserLives` and `aChangeThatATableHasLostIsNotInstalledByItsTenantsLeaving`. All fail without the fix.
