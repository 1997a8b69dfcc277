# What would halve an install's cost, and what would not

## Problem

At `d01a660` the usual load took 10.6 cores, for 78,000 bundles and 1,160 groups a second. Before anything was built properly, crude
prototypes of some twenty ideas were timed with `tern bench` at full size on 32 cores. The host's speed varied twofold, so most took turns
within one run. They are in `experiments/prototypes.patch`, whose class `Knob` lists the settings. None was tried with faults or real switches.

| Threads | Cores | Share in the kernel |
| --- | --- | --- |
| chassis drivers | 4.2 | 75% |
| chassis compute loops, a third of it for standbys | 1.5 | about 40% |
| logical controllers, half of it for standbys | 1.2 | 58% |
| Raft and its disk | 1.2 | 59% |
| the rest of the input layer | 1.7 | |
| collectors and compilers | 0.8 | under 10% |
| the switches, not counted above | 5.1 | 75% |

A C program with twelve drivers, and 4,000 processes that only answer, gave the floor:

| | Driver, µs a bundle | Switch, µs | A change to 800 switches, ms |
| --- | --- | --- | --- |
| floor, two trips | 39 to 43 | 40 | 2.7 |
| Tern, two trips | 55 | 65 | 6.9 |
| floor, one trip | 23 | 24 | 1.4 |
| Tern's prototypes | 32 | 43 | 3.6 |

## What gained

| Alone | Cores, without collectors and compilers | p50 / p99, ms |
| --- | --- | --- |
| no change, twice | 9.9, 9.9 | 2.7 / 10.7, 2.9 / 13.9 |
| 2 ms between groups | 7.4 | 3.5 / 10.6 |
| 4 ms between groups | 7.0 | 5.4 / 14.6 |
| [one round trip](one-trip.md) | 8.5 | 2.1 / 8.9 |
| one round trip only for bundles of deletions | 9.7 | 2.5 / 11.3 |
| standbys and followers pass groups on every 10 ms | 9.0 | 2.4 / 10.9 |

All three together, in runs that alternated with 0.2.0 on an idle machine, had about 0.7 of its p99 and of its cores.

## What did not

Each was tried once. Collectors, compiler settings and the number of drivers were compared between the nodes of one run.

| Idea | Result |
| --- | --- |
| Dropping the flow monitor | nothing |
| io_uring | a bundle took 75 µs in place of 71 |
| Saving the read that finds nothing | there is none |
| Leaving `TCP_QUICKACK` alone; gathering outcomes for longer; thread priorities | nothing |
| Reusing buffers and writing past Netty's queue; lighter ticks; fewer reports | less than 0.3 cores each |
| A window four times as large; drivers that nap | 2 µs a bundle |
| Two drivers a node; one HTTP thread | 3% of a bundle's cost; nothing |
| Loops that spin for 100 µs | slower, on 2 more cores |
| Three fewer hand-overs between JRaft's threads | 0.12 ms; applying and syncing inline added nothing to that |
| Four groups in flight | the log was 0.3 ms quicker, on 0.4 more cores, with the same p99 |
| No `fsync`, only to see | 0.4 ms, on more cores |
| G1, Parallel or generational Shenandoah, with huge pages | 6% less CPU in the chassis layer, but G1 doubled a quiet p99 |
| The JVM's default inlining | 76 µs a bundle in place of 72 |
| Compiling earlier; a heap of fixed size | within 5% |
| At 15,000 changes a second: no bulk lane, priorities, 15 ms between groups | nothing |

What is left in a driver is mostly the kernel. Waking the switch's process alone is 30% of its time.
