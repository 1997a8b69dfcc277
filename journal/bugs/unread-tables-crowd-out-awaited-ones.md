# After a cold start, small changes stood behind tables that no change waited for

Status: fixed

**Found by** the tester of stress.

**How it showed.** All chassis controllers restarted beside a tenant of 15,000 ports on 500 switches, on four cores. The slowest of 22 small tenants' changes took 9.8 and 11.7 s in a cluster's first restart, and 8.5 s in a later one.

**Cause.** Twins that have just started trade the lead several times. A table that changed hands unread then stood in line as a resync that updates wait for, among the few for which some really did. So did every table after a reconnection.

**Fix.** A table whose version fits, which is not known to be wrong and has no update waiting, stands among the first reads. First restarts then took 8.2, 8.7, 9.3 and 10.9 s, and later ones 6.2, 6.7 and 7.7 s. The start itself is over 3 s of that, and the rest of the machine was busy. So [the bound can still be missed](missed-change-has-every-table-read.md).
Starting no first read while a resync runs did not help (5.8, 7.9 and 9.2 s), and was dropped. Another guess was that a resync stops counting if the twin takes the switch meanwhile, but a simulation showed that it counts.

**Cost.** After a reconnection, such a table is checked with three quarters of the places, and after those that changes wait for.

**Test.** `SlowSwitchesTest.tablesThatWereOnlyOutOfSightStayBehindOneThatAChangeWaitsFor`, which fails without the fix.
