# After all chassis controllers restarted beside a large tenant, other tenants' changes passed 10 s

Status: fixed

**Found by** the tester of stress.

**How it showed.** A tenant had 15,000 ports on 500 switches. On four cores, small tenants' changes took up to 13.6 s from the restart. It was likelier if the large tenant had changed during the outage.

**Cause.** A new replica confirms nothing on a table until it has read it, so 15 million rules are read. If the large tenant had changed, every table had a change waiting, and the small tenants' stood anywhere in that line.
A read also gave up its place after half a second, in case its switch was slow. On a cold controller every read takes that long, so ever more ran at once, and shared its time.

**Fix.** Tables that wait for just the same changes as many others go after the rest, since those changes are installed only with the last of them. Switches that missed the same changes have digests that are off by as much.
Among those, the smallest such set goes first. A tester found that without this a tenant of 20 ports still waited for nearly the last table.
While a table that a narrow change waits for is being read, few others start. The half second is counted in the driver's ticks, which it skips while it is busy.
Four restarts then took 5.5 to 9.4 s, of which about 4 are the start, on a machine that other work filled. The large tenant changed in three. Before the places filled one by one, one run of four took 11 s.
[The large tenant's own change](giant-tables-take-long-to-read.md) still waits for all of its tables.

**Cost.** A wide change that waits for tables to be read yields to narrow ones. After a start the places for reading fill in about half a second.

**Test.** `SlowSwitchesTest.aLargeTenantsChangeAroundAnOutageHoldsUpNoSmallOne`, and `norOneThatIsOnEnoughSwitchesToBeACrowdToo`. Both fail without the new order.
