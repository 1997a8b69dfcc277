# The way back: from a switch's confirmation to the client

## Problem

A client that waits hears of an install about as late again as the install took. The thread that hears the reports, `installs`, took 0.5 cores on three members at 2,000 changes a second, and was [full in the region](bugs/region-saves-nothing-after-power-loss.md).

**The limit.** The confirmation [must be saved at a majority](installed-in-the-log.md) first. That is one report, one commit and, at a follower, two more messages: with [the floor's](floor.md) 0.46 ms for a commit and 0.1 for a message, about 0.9 ms.
Most of the rest was waiting, and not the hand-overs themselves: for the last report's pause, the member's last record, the leader's rest, a place among the entries in flight, and the next entry to tell the followers.

## Each wait alone

The variants took turns of 0.3 s within one run (`experiments/way-back-turns.patch`): 600 switches, 2,000 changes a second of which a tenth waited, 12 cores of a crowded machine, and a shared disk. Each row adds to the one above.
The cells are medians in ms of about 100 samples, so differences under 0.5 are noise.

| | The record, at the leader; at two followers | From saved until answered, the same | Entries |
| --- | --- | --- | --- |
| One record under way for each member | 4.0; 6.0, 5.9 | 10.8; 12.0, 11.4 | 1,140 |
| Up to eight | 4.1; 6.0, 5.9 | 10.6; 11.9, 10.4 | 1,086 |
| An awaited record is urgent, and ends the rest | 3.4; 5.5, 5.2 | 10.2; 10.2, 9.5 | 1,137 |
| Its commit is announced at once | 4.2; 4.7, 4.5 | 13.4; 11.2, 11.0 | 958 |
| It waits for no entry in flight | 3.0; 3.7, 4.1 | 10.8; 9.1, 9.1 | 1,146 |
| Reports pause a quarter as long | 3.0; 3.5, 3.8 | 9.5; 8.6, 8.5 | 1,218 |
| Drivers gather nothing | 2.8; 3.9, 3.9 | 7.9; 8.7, 8.8 | 1,299 |

The first five are built. The second gains nothing with so few waits, and is for a stream of them. In place of the sixth, a report that ends a named wait skips the pause, and goes only to the member that named it. The last showed no gain at followers, and wakes the compute loop for each reply.
The apply thread now also hands the answer straight to the connection's thread, and no longer by way of `installs`.

Not built: a second log that each member syncs and acknowledges by itself. It would save the leader's part, but every reader would have to consult a majority of those logs, and the [order of events](order-of-installation.md) needs one log.

## Against 0.7.0

At full size, on a quiet 32-core machine, in turns: `./tern bench --warm-up 16s --duration 14s --sample 0.02`, with seeds 1 to 3. The new side is `dc919891`, which has other changes too, such as G1. The checker passed each run.

| | 0.7.0 | New |
| --- | --- | --- |
| From the install until the answer, p50 ms | 5.54; 5.90; 5.67 | 3.80; 3.71; 3.74 |
| The same, p99 | 13.0; 14.1; 12.9 | 9.4; 8.9; 9.4 |
| Three `installs` threads, cores | 0.21; 0.21; 0.21 | 0.18; 0.18; 0.18 |
| Input controllers, cores | 3.73; 3.85; 3.70 | 3.17; 3.14; 3.18 |
| `--wait`, one run: p50, p99; `installs`; input controllers | 7.43, 16.1; 0.63; 4.40 | 3.28, 8.3; 0.58; 4.10 |
| `--followers 4000`, one run: the same | not run | 3.57, 8.1; 0.18; 3.94 |

So a few waits hear in 0.66 times the time, and a stream of them in 0.44. That is still four times the limit.
The followers' events came 45 ms after the install, and 67 at p99. They go by unawaited reports, a tick, and two scans that are 20 ms apart: one has the log record the progress, and the next wakes them.

## The thread

| It did | Now |
| --- | --- |
| wake for each change that admission follows | takes those with the next report or tick |
| wake for each of some twenty timers | they fire in step, on multiples of 10 ms |
| after a restore, search all lagging switches every 10 ms for one with lost rules | searches those with news, and all every 100 ms |
| after a restart, search them every 10 ms for one that is at work | every 100 ms |
| have the apply thread list the departures from all unknown switches four times a second, and index them anew | when one is new, and every 4 s |
| index a lagging switch anew with each word on its contact | only if its lacks have changed |

Idle, the three threads woke 520 times a second, against 910 in 0.7.0. That was one look at a fresh cluster of 8 switches on a busy machine, whose CPU times mean little.

## The region's reports

`experiments/RegionReports.java` has three real input controllers hear 15,000 switches come back, with a third away for 20 s more, while 9,000 clients wait. Each ran once, on 4 cores, with the clients spread over the members.

| | Busiest two seconds of an `installs` thread | Its CPU in 50 s | Fewest plain changes saved in two seconds of the return, of 800 |
| --- | --- | --- | --- |
| Without the fix for the region's 28 s | 48% | 12.6 s | 331 |
| With it | 42% | 11.9 s | 459 |
| With the table above too | 37% | 11.7 s | 406 |

So **the 28 s did not show,** with or without the fix. With all 9,000 at one member, as the program now has it, the three rows' busiest seconds took 65%, 51% and 54%, and saving never stopped. The simulation that had shown it had 15,000.
So its cause is still not proved, and the rarer searches gain nothing that this load can measure. What is left of the thread's work is reading reports, 30%, and looking at waits and naming the switches of those that run out, 26%.
