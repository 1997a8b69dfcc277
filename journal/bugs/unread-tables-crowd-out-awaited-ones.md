# After a cold start, small changes stood behind tables that no change waited for

Status: fixed

**Found by** the tester of stress.

**How it showed.** All chassis controllers restarted beside a tenant of 15,000 ports on 500 switches, on four cores. The slowest of 22 small tenants' changes took 8.5, 9.8 and 11.7 s in three runs.

**Cause.** Twins that have just started trade the lead several times. A table that changed hands unread then stood in line as a resync that updates wait for, among the few for which some really did. So did every table after a reconnection.

**Fix.** A table whose version fits, which is not known to be wrong and has no update waiting, stands among the first reads. The same three runs then took 6.2, 6.7 and 7.7 s, of which the start itself is over 3.
Starting no first read while a resync runs did not help (5.8, 7.9 and 9.2 s), and was dropped.

**Cost.** After a reconnection, such a table is checked with three quarters of the places, and after those that changes wait for.

**Test.** `SlowSwitchesTest.tablesThatWereOnlyOutOfSightStayBehindOneThatAChangeWaitsFor`, which fails without the fix.
