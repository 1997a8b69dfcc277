# After a takeover, an edit to one of many giant tables was repaired late

Status: fixed

**Found by** [the measurements of a large tenant](../large-tenant-mesh.md), and the audit at full size.

**How it showed.** After a takeover, such tables were listed as being checked for three minutes. In the audit, a table that was edited just as all controllers died was repaired 10.27 s after the outage.

**Cause.** Only reading a table shows an edit that no monitor saw. A node read 200,000 inherited rules a second, however many it had. And while bundles were slow, as they are on a cold node, all reads had a quarter of their places. That is the likely cause of the audit's late repair.

**Fix.** After two seconds of reading without a break, the rate doubles each second. Reads that changes wait for yield to bundles only for the first second. So [only the machine's speed](giant-tables-take-long-to-read.md) is left as a limit.

**Cost.** A node that inherits over 400,000 rules reads harder, for a shorter time.

**Test.** `LargeTenantTest.anEditThatNobodyHeardIsRepairedInTimeWithASmallShareOfTheChecks`, which fails without the fix.
