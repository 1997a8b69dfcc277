# With very slow disks, a short pause of the leader costs many elections

Status: open

**Found by** the testers' script for [a crash on slow disks](slow-disks-delay-the-election.md), on starved cores. Before it had crashed anything, a change took 31.1 s, and the term rose from 2 to 14.

**How it shows.** Make each sync of three input controllers take 400 ms. Stop the leader for 0.6 s, let it go on, and send a change to the members in turn. Each cluster had two cores.

| Code | The change was installed after | Terms that passed |
| --- | --- | --- |
| `f6e97dfc` | 23.4, 8.3 and 13.9 s | 10, 3 and 5 |
| 0.7.0 | 13.8, 21.9 and 5.9 s | 5, 9 and 1 |

Without the pause, a change takes about 2 s. A crash of the leader costs less than the pause: one election, and under 6 s on free cores.

**Cause.** It is not known. Most of those terms had no leader that any member logged. The guess is that with three members alive, one stands while the others still save their votes for another.

**Tried.** Starving one core steadily, with no pause, did not show it: three crashes cost one election each.

**Test.** It has none.
