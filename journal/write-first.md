# Writing before reading, after a restart

**Problem.** A replica that started with no twin read each table before it wrote to it, sixteen at a time. So a small tenant's change stood behind every table of a large one.

**Choice.** The first version that such a replica finds is taken at its word, as at [a takeover](by-progress.md). The input controllers must first have cleared its history, and the swap still fences each write.
The table is listed as "being checked" from then until it has been read, and confirms nothing meanwhile. So the rules land at once, and only the word `installed` waits.
Tables that have been written to are read first, and the rest right behind them.

The first design let the version confirm groups too, which [broke a promise](bugs/unread-table-confirms.md). No cheaper proof than a read was found: a switch can count its rules, but an edit need not change their number. The read itself [became cheaper later](sums.md).

It still reads first after a reconnection, or if it has heard an edit.

Both runs are of the first design, and had a tenant of 15,000 ports on 500 switches, and 22 small tenants whose changes were timed from the restart of all chassis controllers. Each ran once, on four cores of a busy machine.

| During the outage | Median | Worst |
| --- | --- | --- |
| the large tenant does not change | 5.5 s | 6.6 s |
| it gains a port, so that all 15 million rules are read first, as they always were; under a profiler | 14 s | 18 s |

**What is left** is the second row. A snapshot says what a switch should hold, and not what it lacks. The first of these [was built later](loading-side-by-side.md):

| Option | |
| --- | --- |
| Load a snapshot of the group that the log has [recorded as installed](installed-in-the-log.md), and follow the streams from there | The right one. But a logical replica can make snapshots only of its present |
| Read only the small tenants, and prove the rest by the digest | Rules carry no tenant that a dump could select, and the large tenant is the likeliest to have changed |
| Give one switch's difference to all whose digests are off by as much | Under real load no two are |

**A cure that failed.** On four cores that other work also used, the answer `installed` came within 10 s of such a restart in only one run of three. On quiet cores it took 5.6 s.
The guess was that the tables for which an answer waits stand behind the others. `experiments/few-first-reads.patch` lets each driver read only two of those others at once. It did not help, and its figures were not kept.
