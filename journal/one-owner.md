# One owner for each switch

## Problem

[The floor](floor.md) writes 78,000 bundles a second on 2.2 cores. The chassis layer of 0.3.0 took 4.7, and 5.9 ms against 3.7 to get a change to 805 switches.
Threads, Netty and system calls explained little of that. It was 27 µs of Java for each bundle, with no hot spot.

A switch's state lay on the compute loop, and its job's state again on a driver. Each update became an object for each switch, was decided on, crossed to
the driver as a closure, came back as another, and was decided on again. Each step was the first touch of a dozen objects, often last written by another core.

## Options

| Who owns a switch | Verdict |
| --- | --- |
| The compute loop, with threads that only send | The floor measured a p99 of 6.0 ms against 5.4. TLS needs one owner for a connection anyway |
| One loop for each shard, with its own streams | The fewest messages between threads. But a node of two leads one shard, so it could use one core, and the logical layer would feed more streams |
| **A driver loop, which gets updates in batches** | As quick as no hand-over in the floor. Any number of drivers fits any number of shards |

Only the last was built.

## Choice

- **One update serves all switches for which it is the same,** and is translated once. A switch with rules of its own in the change gets its own.
- **The compute loop counts deliveries, not switches.** A delivery is an update and its switches in one sector, which is one shard on one driver.
- **Most events need no decision.** A switch that is `WRITING` goes straight into the line, and one that is `STANDING_BY` only notes the update.
  Anything else makes it `UNSETTLED`, and it is decided for in full until it is steady again. So the quick path can only skip work, and the rules stand once.
- **The two ends of a bundle are templates,** with the versions stamped in.
- **A driver settles after a batch, and never inside one.** Otherwise a reply could start a bundle between two updates of one group.
- **Probes go round a fiftieth of the switches each tick.** They used to leave in one burst, twice a second.

What the driver lacks, it asks for in the same ordered batches: a whole table for a resync, the commit point, and the twin's word.
That is what the design costs. The layer did not shrink by the 600 to 900 lines that we had guessed, but grew.

## Figures

`tern bench` at full size on quiet 32-core virtual machines, for 12 s after 9 or 10 of warm-up, with the checker passing. Each row is one run, and only rows of one machine compare.
The other layers were changing too. 0.3.0 was not run on these machines, so **the gain of the rewrite by itself was not measured.** On a third machine of the same kind,
the old chassis layer took 5.4 cores and the p99 was 12.6 ms, beside a floor of 7.6.

| Machine | Drivers; places | p50 / p99, ms | Chassis cores | Of those, drivers; compute | Drivers' sleeps a second |
| --- | --- | --- | --- | --- | --- |
| first | 4; 32 | 3.0 / 8.9 | 4.75 | 3.6; 0.9 | 19,600 |
| | the same, under a profiler | 3.6 / 12.3 | 5.15 | 3.9; 1.0 | 18,000 |
| | the same, with 2.2 cores stolen | 5.6 / 21.0 | 5.61 | 4.3; 1.0 | 15,100 |
| | 3; 256 | 3.4 / 11.3 | 4.30 | 3.3; 0.8 | 12,600 |
| | 2; 32 | 3.4 / 12.2 | 4.10 | 3.0; 0.8 | 6,700 |
| | 2; 256 | 3.6 / 12.5 | 3.98 | 3.0; 0.8 | 6,400 |
| second, with lazy replies | **the floor** | 1.5 / 7.6 | 2.69 | | |
| | 4; 32 | 3.5 / 10.7 | 4.78 | 3.7; 0.9 | 14,700 |
| | 4; 16 | 3.1 / 10.3 | 4.92 | 3.9; 0.9 | 20,600 |
| | 3; 96 | 3.8 / 16.9 | 4.41 | 3.4; 0.9 | 10,100 |
| | 4; 32, not lazy, with 4.7 cores stolen | 7.5 / 41.1 | 5.59 | 4.3; 1.0 | 12,800 |

Four drivers stay the default, since they had the best p99. With a chassis controller paused for 4 s, the worst change took 112 ms and the p99 was 17.6.

The middle half of the changes to over 700 switches, on the second machine, by the slowest node at each stage:

| Mean ms | Computed | At the driver | First bundle of the last sector | Last bundle | Applied | All |
| --- | --- | --- | --- | --- | --- | --- |
| Tern | 0.23 | 0.76 | 1.08 | 3.52 | 0.11 | 5.7 |
| the floor, all such changes | | | | 5.69 | 0.12 | 5.8 |

So a usual wide change is about at the floor here, where the switches' cores set the time. The slowest quarter took 8.1 ms. **The cores are not near it: 1.8 times the floor.**

| A driver's samples, without lazy replies | Share |
| --- | --- |
| `send`, which includes waking the switch | 52% |
| `epoll_wait`, `recv`, waking the compute loop, `TCP_QUICKACK` | 16% |
| Netty | 11% |
| Tern, with no method over 1% | 21%, or about 8 µs a bundle |

The kernel's share alone is about the floor's whole cost. What remains is Netty, cache misses, the wake-ups of four drivers for each group, and the compute loop, half of which is in the kernel too.

## Two more changes, not timed by themselves

- **A dump is only copied on the driver.** Each rule used to be decoded and encoded again there, for every audit. Now the comparer does that, for the rules that differ as listed.
- **A standby's updates go to its driver at the tick,** not in front of the bundles.

## Lazy replies: no gain

`experiments/lazy-replies.patch` has three parts. While no client waits, a driver tells the compute loop of confirmations only at the tick, and naps for up to 3 ms without being
woken by replies. And each loop reuses one buffer. At full size it cut a quarter of the sleeps, and no cores. Turns of 300 ms within one run agreed:

| A quarter of the size, 1,200 changes a second, on 8 overloaded cores | Drivers' cores | Compute |
| --- | --- | --- |
| replies and news at once | 1.067 | 0.438 |
| news at the tick | 1.078 | 0.439 |
| and naps | 1.076 | 0.446 |
| the same, with no reused buffer | 1.076 | 0.433 |

That run's p50 was 26 ms, so a client was often waiting and the test is weak. The likely reason is that a driver wakes for each group anyway, and most replies arrive while it is still sending.
Two bundles in flight were not built: they pay only with lazy replies. Nor were direct system calls, which would leave TLS on another path.

## A collapse at 20,000 changes a second

The first version collapsed at that rate, with installs of 35 s, where 0.3.0 had a median of 0.6 s. Its compute loops never slept. In a profile of a smaller overload a quarter of
that loop went on reports, each of which walked every unfinished delivery, so the cost grew with the backlog. `InFlight` now keeps each tenant's first group as deliveries come and go.
Held parts also got one slice for each turn of the loop, however long the turns were. They now get half of a busy loop.

**That did not end it.** The compute loops fell from 1.9 cores to 1.0, but the run below still broke the 10 s bound, which counts from a change's first sending. Where its time went was not traced.

## Other loads

One run each of 10 s, at full size, on a machine whose host took much of its time. The checker passed in all. There is no calm run beside them, so they show that nothing breaks, and not how fast it is.

| | p50 / p99 / worst, ms | Chassis cores | Stolen cores |
| --- | --- | --- | --- |
| `--rate 200` | 5.3 / 14 / 23 | 1.6 | 0.0 |
| `--scenario wide` | 4.9 / 60 / 259 | 5.5 | 1.5 |
| `--scenario stutter` | 5.4 / 66 / 132 | 5.2 | 1.9 |
| `--scenario delay` | 14 / 200 / 381 | 5.4 | 7.7 |
| `--scenario kill --targets chassis` | 9.6 / 106 / 175 | 6.7 | 3.1 |
| `--rate 20000`; **over the bound**, and 15 changes not saved | 6,357 / 24,314 / 26,231 | 5.9 | 1.3 |

## Wrong guesses

- That the bookkeeping was most of the gap in cores. Tern's own share of a driver is now a fifth, and the layer still takes 2 cores more than the floor.
- That a takeover from an older release needed no monitor until it was done. An edit in that gap went unseen, which a test of something else showed by chance.
