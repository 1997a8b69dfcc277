# After a takeover or a cold start, an edit to one of many giant tables is repaired late

Status: open

**Found by** [the measurements of a large tenant](../large-tenant-mesh.md), and the audit at full size.

**How it showed.** After a takeover, such tables were listed as being checked for three minutes. In the audit, a table that was edited just as all controllers died was repaired 10.27 s after the outage.

**Cause.** Only reading a table shows an edit that no monitor saw. A node reads 200,000 inherited rules a second. After a cold start it reads as fast as it can: 15 million rules took 12 to 13 s on four cores, the start included.

**Attempts.** None to read faster. Checks are the likely cause of slow changes after a takeover, so a higher rate needs a measurement at full size first. Meanwhile the status lists each such table.

**Test.** `LargeTenantTest.anEditThatNobodyHeardIsRepairedInTimeWithASmallShareOfTheChecks`, which is expected to fail. It simulates a takeover in which one table gets a 200th of the node's rate. The cold start has no test, since it shows only by the speed of the machine.
