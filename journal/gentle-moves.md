# The tail while nodes join and return, and the cost of idling

## Problem

While nodes were added and drained, the p99 was 72 to 139 ms against calm's 19 to 24. The goal is three times calm. With one controller of each layer killed it was 73 to 90 ms, against a goal of 45.
**Neither goal is met.** `experiments/moves` has the tools. Unless said otherwise, a figure is of one run at full size on a quiet machine, at `384b4cf2`.

## Nodes that join and leave

A watchdog on a busy machine listed the tasks that held a loop for over 3 ms of CPU, and the logs showed each load.

| Found | Now |
| --- | --- |
| A second feed took all the groups that it had missed in one task, on the loop that serves | It takes turns of 0.3 ms, or as long as it has waited |
| Comparing two feeds took 24 ms on average, on code that had never run | It is first rehearsed on the background loop |
| Each node that gave a newcomer one shard of twelve loaded its other eleven again | It waits 5 to 10 minutes |
| Snapshots came from either logical replica | A load that no change waits for asks the second |
| A logical heir was trusted as the first sender at once | The second stays prompt for 30 s |

With all five, `--scenario nodes` had a p99 of 63 ms, and calm 17.7: 3.6 times. **None was timed alone,** and the one comparison with the code before was lost to a host that was short of CPU.
The two worst seconds were among the seven in which collectors took about two cores. The compilers took up to four cores, and the 18 controllers need 11 of their 19 in calm.

Compiler threads that run only on idle cores are no cure either. With `experiments/moves/trials`, one run had a p99 of 73 ms without that, and one 66 ms with it.
There the second logical replicas took more CPU than the first, where in the usual cluster in calm they take half as much. They may be kept prompt by the jitter, which would add to it. That was not followed up.

## A zone that goes and comes

In [the region](region.md), a chassis node loaded up to three feeds in half a minute. `PlannerTest` shows why with 24 nodes, of which two go and come half a second before the rest of their zone, and three are slow to say that they have a map.

| Cause | Now |
| --- | --- |
| Each node of a zone was replaced at its own 30 s, by a map of its own, and every heir began its load again | Those that fell silent within a second are replaced together |
| The first nodes to end their probation took more than their share, and gave it up later | A plan counts on those whose probation ends within 5 s |
| A plan passed over the shards of nodes that had yet to acknowledge the last map, so heirs needed a second round | It waits for them, for a second at most |
| A node that gave back a third of its shards loaded the rest again after 5 to 10 s | Unless it gives up half, it waits 5 to 10 minutes |

The first takes the loss from 32 feeds to 16, and the next two together take the return from 20 to 8. Those are one for each heir.
A move still has maps of its own, so a return takes dozens. They cost little, and spread the heir's dials.

## Nodes that return

In `--scenario kill`, the second of the kill is one of six with a p99 over 40 ms. The other five follow the return, while the compilers take up to seven cores.
One run killed a controller of each layer five times, 20 s apart, each time with another variant. The first also met the coldest survivors.

| In this order | p99 of each second over 30 ms, after the return |
| --- | --- |
| as it is | 63, 111, 116, 63, 38, 32 |
| all three below | 35, 88, 37 |
| two compiler threads | 40, 65, 42 |
| snapshots rest 1 ms between turns | 43, 75, 63, 68, 39 |
| a new chassis node takes no lead for 7 s | 59, 84, 73, 42, and 54 when it does |

So the guess that a cold node takes work too early was wrong: the slow seconds come even while it has none, and its code for writing stays cold until it gets some.
Only fewer compiler threads gained. That was not adopted, since its cost to a [cold cluster with a backlog](backlogs.md) was not measured. Separate machines do not share their cores in this way.

## Twins under jitter

Twins changed hands in 5 of 600 seeds of `BusyTwinsTest`'s jitter. The twin's link was as a rule two ticks late at most, and once in a while seven, which is the least patience.

| Change | Seeds that fail |
| --- | --- |
| Go by the second highest peak of lateness too, and count a delay that only just ran the patience out | still 5 of 600. But stalls of 100 ms, two seconds apart, had caused a takeover every time, and now stop doing so |
| If the twin is often two ticks late, also wait 1.5 times the slow pings to switches | none of 1,200 |

The pings show a network's tail long before one link does. They do not count alone, or slow switches would delay every takeover.
A leader also no longer calls its standby unfit. That had changed no hands, but it logged a line and had every switch decided anew.

## Idling

After a second with no group, twins report every 50 ms, and drivers wake every 100. Each report says how many may be left out, and a group that the twin lacks ends that leave. So a change meets a failure no later.

Half a minute after a load, the nine controllers took 0.74 cores with 5,600 wake-ups a second. An earlier measurement of 0.5.0 gave 0.9 and 9,800. The goal is 0.3.

| | Cores | |
| --- | --- | --- |
| drivers | 0.17 | Mostly 5,300 probes a second, without which an edit could go unreported for over 2 s |
| compilers and collectors, still finishing | 0.15 | |
| Raft | 0.09 | Its heartbeats set how soon a silent leader is replaced |
| the chassis compute loops | 0.07 | They still tick 100 times a second |
| the input controllers' loops for confirmations | 0.06 | Three timers that could sleep |

A minute after a load it is 0.65, with the compilers done. The probes and Raft's heartbeats alone take 0.27, and each guards a promised time. So sleeping timers cannot reach the goal, and were not built.
