# Installed changes read as not installed once their tenant returns to a dead switch with a wrong table

Status: open

**Found by** the tester of the core's fixes.

**How it showed.** A switch was found empty, and died unfilled. Its chassis replicas restarted, and [the tenant was moved off](wrong-dead-table-holds-up-tenant-that-left.md). Its next changes read as installed.
It then got a port on that switch again. Those changes now read as not installed, also after it had left once more.

**Cause.** `SpoiledTables` keeps one group for each tenant that has left a wrong table: its last there. A return erases that, and so the time between the two stays.

**Fix.** None was built. It would have to remember each stay.

**Test.** `InstallsTest.aChangeStaysInstalledWhenItsTenantReturnsToAWrongTable`, which is expected to fail.
