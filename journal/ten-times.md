# Ten times the size: the bottlenecks in order

## The problem

At 40,000 switches and 20,000 changes a second, 0.3.0 answered 2,300 429s a second in calm, because the thread that applies the log was
full ([floor-on-separate-machines](floor-on-separate-machines.md)). These runs asked what comes next, once the state is held as bytes.

## Method

143 virtual machines, sized as in that entry, with default settings and TLS between controllers. Times are in ms, at the client.
Each row is one run. Those in this table were **not checked**; the checked ones are [below](#the-releases-runs).

```sh
tools/fleet plan --generators 4 --logical 8 --chassis 64 --switches 40000 HOST...
tools/fleet load -- --sample 0.05 --warm-up 25s --duration 80s --retry-for 3m
```

| machines | code | stretch | p50 / p99 / worst | 429s a second | an input controller's peak, GB |
| --- | --- | --- | --- | --- | --- |
| first set | `b692b96d` | 38 calm seconds | 117 / 1,393 / 2,736 | 133 | 3.5 |
| | | 20 s after the leader, a logical and a chassis controller lose power | 115 / under 875 / 1,387 | | |
| | | a second load of 60 s on the same processes, under a profiler | 322 / 4,228 / 8,007 | 380 | 6.5 |
| second set | `28eb242e` with a paced heap | 70 calm seconds | 106 / 789 / 1,779 | 5 in all | 2.5 |
| | `28eb242e` | the same schedule, next | 119 / 631 / 1,447 | 540 in all | 3.6 |

The restarted logical and chassis controllers were ready after 5 s. The restarted input controller loaded two snapshots, and was **not ready** when the load ended, 25 s after its start.

## 1. The apply thread is no longer full

It takes 0.56 to 0.63 cores, or about 30 µs a change, where 0.3.0 took 43. That is twice what the same code needs alone. A quarter of
its samples are in the look-ahead, which is where the cache misses now land.

## 2. Fresh memory

The tail is made of stalls of the input layer: the median acknowledgement is 35 ms, and a few seconds in each minute have 300 to 4,000.
Each second, we sampled the input controllers' CPU time and resident heap. The longest stalls looked like this one, of the leader:

| second | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| user, cores | 3.1 | 2.3 | 0.7 | 0.9 | 0.9 | 0.9 | 0.8 | 2.1 | 3.1 |
| kernel, cores | 1.7 | 2.3 | 2.7 | 2.7 | 2.4 | 2.5 | 2.5 | 2.5 | 1.8 |
| heap, MB | 2,769 | 2,847 | 3,008 | 3,216 | 3,416 | 3,616 | 3,788 | 3,872 | 3,897 |
| median acknowledgement, ms | 51 | 1,023 | 2,694 | 3,963 | 3,769 | 3,414 | 3,044 | 2,609 | 2,230 |

These machines hand out fresh memory at 200 MB a second, and the controller allocates about 600, going by the collector's log. No collection ran in those eight seconds, so we
infer that `HeapTarget` had raised its limit by a gigabyte at once. The snapshot began only as the stall ended.

| option | result |
| --- | --- |
| Let the limit rise by 8 MB a second above 1.2 GB ([`paced-heap.patch`](../experiments/paced-heap.patch)) | A third less memory, and almost no 429. **The p99 was no better,** in one pair of runs |
| Grow the heap ahead, on a thread of its own | Not built. Small arrays would use up the free pages that the other threads need, and we found no call that only commits |
| A fixed heap, touched at start | Not run again. At 200 MB a second, 4 GB would add 20 s to a restart |

The guess was that pacing would remove the tail. It did not: the longest stalls of that run still fell in periods when the heap grew by 150 to 300 MB,
which a burst takes whatever the limit says. And the unpaced run on those machines had no stall as long as the first set's. So the patch is not in
the product. It deserves more pairs of runs. The root is the 30 KB that an input controller allocates for each change.

## 3. Confirmations

The `installs` thread is now the busiest, at 0.61 to 0.76 cores. `Tier.index` is 39% of it, reading reports 35% more, and admission's queue 11%.
Its work grows with the shards times the tenants in flight, and should grow with the changes that somebody waits for. Not mended.

## 4. The network

A round trip between layers had a median of 6 to 8 ms and a p99 of 25 to 40, and hosts took up to 44% of a machine's time. A chassis controller waits
11 ms for the slowest logical shard, and 10 ms for a switch. Twins still called each other unfit 2,200 times in the first run, but fewer than 2 bundles in 10,000 were overtaken.

## The release's runs

These are of `32dfb849`, in the order run. The 55 machines are laid out as in the floor's entry, and every change waits (`--wait`).

| machines | program | p50 / p99 / worst | checked |
| --- | --- | --- | --- |
| 55, first set | floor, 30 s | 24 / 48 | its own check |
| | 0.4.0, 85 s with a power loss and a pause | 129 / 777 / 1,743 | 3,500 switches |
| | floor | 31 / 83 | its own check |
| 55, second set | 0.3.0, 20 s | 45 / 303 / 1,055 | no |
| | 0.4.0, the same schedule | 25 / 178 / 470 | all switches |
| | floor, 20 s | 20 / 46 | its own check |
| | 0.4.0, 20 calm seconds | 25 / 97 / 284 | everything |
| | and the 25 s with a power loss | 41 / 939 / 1,228 | |
| 143 | 0.4.0, 44 calm seconds | 104 / 794 / 1,754 | 37,500 switches, and the clients' records |
| | and the 26 s with a power loss | 91 / 482 / 935 | |
| | floor, 20 s | its percentiles were cut from the output. The median of its widest changes was 489 | its own check |

So on 55 machines the p99 is 2.1 to 3.9 times the floor's, where 1.3 is wanted, and a failure costs 1.2 s, where 0.5 is.

The first run looked like a regression, and we ran 0.3.0 beside it to see. On the second set it is none. In the first, ten of the 40 machines of switches were over 90% busy
and the rest about 13%, a bundle took 25 ms, and only 32,000 went out a second. The floor sent 75,000 on the same machines. Our guess is that slow switches fill the
window of bundles, and so hold up the quick ones. It was not tested, and 0.3.0 was not run on that set.
