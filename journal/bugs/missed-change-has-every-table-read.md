# After all chassis controllers restart beside a large tenant, other tenants' changes can pass 10 s

Status: open

**Found by** the tester of stress.

**How it showed.** A tenant of 15,000 ports on 500 switches gained a port during the outage. On four cores, 6 of 22 small tenants' changes then took over 10 s from the restart, and the slowest 12.9 s, in one run. With no such change, one of the 22 took 10.9 s in one run of four.

**Cause.** A snapshot says what a switch should hold, and not what it lacks. So all 15 million rules are read, and every one of those switches has a change waiting.

**Attempts.** [A better order of reads](unread-tables-crowd-out-awaited-ones.md) helps only in the case in which the large tenant did not change: the figures above are with it.
Serving the small tenants first would still leave the large one late. The cure is to [load the group that the log has recorded as installed](../write-first.md), which needs logical replicas that can make snapshots of the past. That was not built.

**Test.** `SlowSwitchesTest.aChangeThatALargeTenantMadeInAnOutageHoldsUpNoSmallOne`, which is expected to fail. In its simulation, late answers and little memory stand in for giant tables. A small change takes 15 s, against under 5 s if the large tenant did not change.
