# How many changes go in a group

## Problem

Every group costs a Raft entry, a sync on three disks, and a marker on every stream, whatever it holds.
Large groups share that cost, but a change waits for its group to close.

## Options

All three are settings of the product. `tern bench --duration 15s` at scale 1, on simulated switches and
an otherwise idle 32-core virtual machine. Each row is one run with its own seed, and the checker passed
in every row. "Stolen" is the time that the machine's cores waited for the host's. Groups are counted over the
whole run, with its first load and warm-up. Rows marked * are on `6562be1`, the others on `c5767ed`.

| At 2,000 changes/s | groups | acknowledge p50 / p99 ms | install p50 / p99 ms | cores: input, logical, chassis | stolen s |
| --- | --- | --- | --- | --- | --- |
| One change a group | 53,051 | 2.5 / 8.3 | 5.6 / 24.9 | 4.0, 1.8, 6.9 | 2 |
| By load: close a group when the last has committed | 16,109 | 3.2 / 11.2 | 5.6 / 23.7 | 3.5, 1.3, 6.9 | 3 |
| The same * | 18,536 | 2.7 / 8.0 | 4.4 / 17.7 | 3.1, 1.2, 6.5 | 0 |
| The same | 14,092 | 3.7 / 11.5 | 7.6 / 34.9 | 3.6, 1.2, 6.8 | 25 |
| Timed, 2 ms * | 9,972 | 4.3 / 11.7 | 7.9 / 27.5 | 3.0, 1.0, 6.7 | 40 |
| Timed, 5 ms | 5,401 | 6.4 / 12.8 | 9.4 / 21.6 | 2.1, 0.7, 5.6 | 1 |

| At 10,000 changes/s | groups | acknowledge p50 / p99 ms | install p50 / p99 ms | cores: input, logical, chassis | stolen s |
| --- | --- | --- | --- | --- | --- |
| By load | 4,803 | 13.4 / 49.2 | 84.9 / 165 | 5.3, 1.5, 6.8 | 35 |
| Timed, 5 ms * | 3,631 | 9.9 / 28.0 | 40.1 / 90.8 | 4.8, 1.3, 8.5 | 1 |

One change a group is `--set max_group_changes=1 --set groups_in_flight=64`; it was not tried above
2,000 a second. Timed is `--set min_group_interval_us=5000`.

## Choice

By load. It has the median of one change a group, for a third of the groups and one core less. It needs
no interval to be chosen, and an idle cluster waits for nothing.

It costs CPU. The 5 ms timer does the same work with 8.4 cores of controllers against 11.7, and its p99
is no worse. Its median, 9.4 ms, misses the 8 ms target, which decided. Where cores matter more than
4 ms, set the timer.

## A rest that grows with the load

The two runs at 10,000 a second above lost 35 s and 1 s to the host, so they showed little. But every large
cluster needed the timer set by hand, and its cost at a light load was all that kept it from being the default.
So `GroupPace` rests not at all up to 3,000 changes a second, about 5 ms at 10,000, and 10 ms at most. It also
rests 125 µs for each logical or chassis controller over six, since markers grow with links. That slope comes from
the 4 ms that had been set for 16 shards, and was not measured apart.

`tern bench --rate 10000 --duration 10s` at `36a4576`, alternating on an idle 32-core machine. The old way is
`--set min_group_interval_us=0`. The checker passed, and nothing was refused.

| | groups | acknowledge p50 / p99 ms | install p50 / p99 ms | input cores |
| --- | --- | --- | --- | --- |
| Paced | 3,168 | 12.8 / 41 | 37 / 95 | 3.8 |
| Not paced | 4,458 | 15.1 / 76 | 55 / 136 | 4.1 |
| Paced | 3,104 | 13.7 / 45 | 40 / 100 | 3.7 |
| Not paced | 5,468 | 11.2 / 42 | 38 / 111 | 4.0 |
| Paced, 15,000 a second | 1,620 | 31 / 193 | 99 / 311 | 4.4 |

Paced was better at p99 in both pairs, by a margin that two pairs cannot fix. It is the default. At 15,000 a
second the groups are 12 ms apart, longer than the rest, so pacing is no longer what decides.

A group holds up to 4,096 changes. At 1,024, a log whose commits took 45 ms could not catch up
([flood.md](flood.md)).

## Distant members

With zones 10 ms apart, the log's commit took 15 ms and a change's 39. Two groups in flight leave a change waiting for a place. The record that it is [installed](installed-in-the-log.md) then waited for the record before it, and for its own commit.
Now, once 64 small groups in a row have taken over 8 ms, up to five may be in flight, 4 ms apart. A record waits 4 ms at most for the one before, with up to eight under way. A higher limit for all was not tried: under a heavy load it would make groups smaller and dearer.

`tern bench --scenario delay --targets input:all --delay 5ms --scale 0.2 --rate 1500 --wait --duration 8s`, in turn on a quiet machine. The two changes were timed together, but only the first can move the second row.

| p50 / p99, ms | Before | After |
| --- | --- | --- |
| the answer `installed` | 80 / 108; 77 / 105; 78 / 105 | 64 / 76; 64 / 77; 64 / 76 |
| the install, at the switches | 29.1 / 39.7; 28.0 / 37.7; 28.1 / 37.7 | 26.7 / 34.1; 26.6 / 34.8; 26.7 / 33.7 |

## Surprises

- One change a group keeps up at 2,000 a second, given 64 entries in flight, and its acknowledgements
  are the quickest.
- Batching hardly changes the number of bundles: 1.6 to 1.8 million in every run at 2,000 a second.
  Bundles are most of the CPU, so no choice here moves p99 much.

## The default rest

Unless `min_group_interval_us` is set, there is no rest up to 400 changes a second, and 0.5 ms from 1,200, which a change to a tenant on 256 switches skips.
It grows past 3,000 a second, and past six logical and chassis controllers.

## A longer rest buys too little

The controllers took 0.83 times 0.7.0's cores, and were to take 0.75. The guess was that a rest of 1.5 ms would close the gap, as the table in [cheap groups](cheap-groups.md#method) suggested.
`8e6c6517` with that one number changed ran `tern bench --duration 20s` in turn with 0.7.0, on a fresh 32-core virtual machine. The checker always passed.

| | 0.7.0 | With 1.5 ms |
| --- | --- | --- |
| Cores: all | 11.0, 10.9, 11.0 | 9.4, 8.9, 9.3 |
| input; logical; chassis, medians | 4.04; 1.24; 5.66 | 3.16; 0.93; 5.17 |
| Install p50, ms | 8.1, 6.2, 5.4 | 8.6, 4.9, 5.2 |
| Install p99, ms | 24.5, 20.1, 19.1 | 25.3, 12.9, 13.5 |
| Acknowledgement p50, ms | 8.0, 6.5, 5.9 | 11.8, 8.0, 8.4 |
| Waited for the host, s | 108, 46, 30 | 165, 7, 9 |

That is 0.85 times. The input layer's 0.78 is what it had with 0.5 ms on another host; the two rests were not run side by side. The rest stays at 0.5 ms.
The chassis layer is over half of the cores, and its bundles do not get fewer: 2.2 million in each run. Three fifths of a driver's time is the kernel's, so 0.75 would take about half of all the Java in that layer.
