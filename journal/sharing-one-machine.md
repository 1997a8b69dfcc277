# Sharing one machine between controllers and 4,000 switches

## Problem

The `baseline` commit (`b8df270`) passed the checker at full size, but installs took 19 ms at p50 and
120 ms at p99, while a Raft commit takes about 1 ms. Only 19 of 32 cores were busy. Acknowledgements
alone took 4 ms at p50 and 27 ms at p99, though the input layer had little to do, so threads were
waiting for a core and not working.

Baseline, `tern bench`, 60 s, three runs each, on a 32-core AMD EPYC virtual machine:

| | p50 ms | p99 ms | worst ms | controllers' memory |
| --- | --- | --- | --- | --- |
| calm | 19.6, 19.5, 18.9 | 120, 105, 120 | 707, 483, 388 | 12.4 GB |
| one controller of each layer killed | 25.9, 16.8, 36.9 | 159, 159, 369 | 1,250, 671, 1,330 | 12.0 GB |

Later runs of the same commit, on a host that took less time from the machine, gave 7.8 / 53 and
9.4 / 44 ms. So much of the table above is the host, which we did not see at first.

## Options

One run of 12 to 15 s each, at scale 1, with the checker passing. "Stolen" is the time that the
virtual machine's cores waited for the host's during the run. It moves results more than most
options do, so rows with much of it say little.

| Where processes run | p50 / p99 ms | acknowledge p99 | stolen s |
| --- | --- | --- | --- |
| A session for each process | 21.7 / 70 | 17.9 | 39 |
| One session for the cluster | 10.2 / 53 | 11.6 | 28 |
| The same, switches under `SCHED_BATCH` | 4.1 / 28 | 7.9 | 0 |
| The same, switches under `SCHED_IDLE`, 6 drivers a chassis node | 7.3 / 67 | 5.0 | 1 |
| The same, 3 drivers | 3.7 / 30 | 4.5 | 0 |
| Switches on 12 cores, controllers anywhere | 6.8 / 35 | 10.5 | 17 |
| Switches on 12 cores, controllers on the other 20 | 4.0 / 19 and 5.7 / 27 | 8.8 and 10.0 | 0 and 13 |
| Switches on 15, controllers on 17, 6 drivers | 5.4 / 24 | 9.8 | 2 |
| The same, 3 drivers | 4.6 / 19 | 8.8 | 0 |
| Input and logical on 8, chassis on 10, switches on 14, 4 drivers | 6.7 / 26 | 9.1 | 1 |

With a set of cores for each layer, two of three runs at 10,000 changes a second collapsed in the
input layer, with acknowledgements at 1.5 s.

| Collector, with the rest equal in each pair | p50 / p99 / p99.9 ms | controllers' memory |
| --- | --- | --- |
| ZGC | 4.6 / 22 / 30 | 8.5 GB |
| G1, huge pages, 64 MB young generation | 4.3 / 23 / 45 | 8.4 GB |
| ZGC, switches under `SCHED_IDLE` | 7.3 / 67 / 106 | 11.6 GB |
| Parallel, huge pages, the same | 5.6 / 52 / 72 | 5.0 GB |

The ZGC row of the first pair also had two groups in flight.

## Choice

One session, switches on 13 of 32 cores, controllers on the other 19, and at most four drivers. The
launcher does this only for 1,000 switches or more on 16 cores or more. It changes how the benchmark
shares a machine, and nothing in a deployment, so that part of the gain over `baseline` is not a
faster product.

ZGC stays. The parallel collector needs less than half the memory, but stops a controller for a whole
old-generation collection, which a 15 s run never meets.

## Wrong guesses

- That the slow baseline was slow code. Java is about 15% of a driver's time; the rest is `send`,
  which on loopback includes delivering the packet and waking the switch.
- That idle priority would be best for the switches, since controllers would never wait. Commits did
  get quicker, but switches starved in bursts and p99 got worse.
- That more drivers spread a wide change better. They mostly went to sleep and woke more often.
- That a set of cores for each layer would isolate them. Smaller sets have fewer idle cores.
