# After all chassis controllers restart, a very large tenant's own changes can pass 10 s

Status: open

**Found by** the trials of [the new order of reads](missed-change-has-every-table-read.md).

**How it showed.** A tenant had 15,000 ports on 500 switches, and the whole cluster four cores. Its change was `installed` after 10.8 and 12.5 s. The last table was read 17 to 22 s after the restart, so an edit from the outage can stay for as long.

**Cause.** Nothing is confirmed on a table [until it has been read](unread-table-confirms.md), and that tenant's change waits for all 15 million rules. The reads fill the cores.

**Partial fix.** A table whose version fits is [only summed](../sums.md), with no memory and at twice the speed. A tenant of 100,000 ports on 1,000 simulated switches then [just kept the 10 s](../sums.md#the-giant) once, on 32 cores, and [missed it in three later runs](../figures-0.8.0.md#all-chassis-controllers-restart-beside-the-giant).
It stays open for tables that must be compared, because the senders' history no longer reaches their group. Real switches' giant tables were not timed.

The limits on the rate [were lifted](giant-tables-stay-unchecked.md), and no order of reads helps a change that waits for all. Any rule may have been edited while nobody watched, and OpenFlow gives no hash of a table.
So each must be listed, in a time that grows with their number. Since replicas [load from where the switches stand](../loading-side-by-side.md), the rules are written before the reading, and only the word `installed` waits. More chassis controllers share the reading.

**Tried.** Reads that only a wide change waits for got over five times their places, and no gradual start. The test's change took 24.4 s, as before, since memory bounds the reads there.
Freed of that bound too, it took 2.6 s. That was dropped: the bound keeps giant tables from filling the heap, and in the real case the cores were full. Neither was run on real processes.

**Test.** `SlowSwitchesTest.norIsItLateItself` has the usual case, and `notEvenIfItsTablesMustBeCompared` is expected to fail.
