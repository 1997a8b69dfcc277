# Cold JVMs, and heaps that follow the state

## Problem

A restarted controller took seconds to listen, and then ran on cold code while its compiler took the
cores. Restarting all nine took 9.7 s (aim 5), p99 was 172 ms while two of them loaded (must 50), and
together they held 9.1 GB (aim 6) for 100 to 250 MB of live heap each. A deployed node was worse: only
the local launcher set a soft limit, so its heap grew to a quarter of the machine. That hid leaks, and
on virtual machines the first touch of each new page showed in the tail.

Figures marked *quiet* are single runs of `tern bench --duration 12s` to `14s` at full size, on an idle
32-core machine, with the checker passing. The rest are from a machine with a load average of 40 or
more, so they give CPU time where they can.

## The collector and the AOT cache

The plan was JDK 25's AOT cache, with linked classes and method profiles from a training run. The run
was a whole cluster in one JVM: 3 s of load, then a restart with TLS.

| *quiet* | calm p50 / p99 ms | restart all, s | p99 of `cold` | GB | longest pause, ms |
| --- | --- | --- | --- | --- | --- |
| ZGC, no cache | 13 / 47, with 79 s stolen | 10.2 | 113 | 8.4 | |
| ZGC, AOT cache | 5.9 / 22 | 9.3 | | 8.7 | |
| G1, 10 ms goal, huge pages, AOT cache | 5.1 / 24 | 7.4 | 134 | 8.5 | 51 |
| generational Shenandoah, huge pages, AOT cache | 9.9 / 82 | 9.8 | 170 | 13.8 | 20 |
| … without its profiles | | | 254 | 13.3 | 15 |
| … with two compiler threads | | | 120 | 12.7 | 9 |
| … with compiler threads at nice 19 | | | 164 | 13.3 | 13 |

- **Under ZGC the cache holds neither linked classes nor profiles.** Nothing warns of it: `-Xlog:aot` says
  `no aot-linked classes`, and `-XX:+PrintSharedArchiveAndExit` lists an empty training dictionary.
- G1 gets the whole cache and restarts 2 s sooner. But two thirds of its pauses passed 10 ms, on every
  node, and a change waits for its slowest shard. That gets worse with more shards.
- Shenandoah ran under the launcher's soft limit, collected almost without a break, and still took the
  most memory. With a large fixed heap it does well: see [scale-out](scale-out.md).

ZGC stays, with compact headers as before; we did not measure without them. A plain class archive then
beats the AOT cache, probably because it also holds the lambdas' classes:

| main thread's CPU until it listens, s | input | chassis |
| --- | --- | --- |
| nothing | 2.09 | 1.24 |
| AOT cache | 1.10 | 0.86 |
| class archive | 0.73 | 0.70 |

Client commands run under the serial collector and keep their AOT cache. `tern --version` went from 0.62
to 0.40 s by reading no subcommand's options. About 0.17 s of that is picocli, whose class files are too
old for any cache.

**JDK 25.0.3 does not check an AOT cache against its jars.** With another build's jars in place it still
accepted the cache, so unpacking a release over an older one could have run old code. The caches now
live in a folder named by the jars' checksum. The class archive does check, by size and time, so it
survives `mv`, `cp -a` and `tar`, but not `cp -R`. The class path is a manifest's, since a wildcard's order
depends on the disk.

## What a start did for nothing

| | cost | now |
| --- | --- | --- |
| ZGC committing `-Xms512m` | 0.3 s | 64 MB |
| Netty finding Bouncy Castle, and verifying its signed jar | 0.45 s with TLS | it is off the controllers' class path |
| Encrypting the key for a PKCS #12 store in memory, four times | not timed alone | a JKS store |

Reading the key ourselves did not avoid Bouncy Castle, as Netty also parses a key of its own when it
starts. With the archive, the time until a node listens on 4 cores went from 3.4 to 1.3 s for an input
controller with TLS, and from 1.5 to 0.7 s for a chassis controller without. The build takes about 8 s
longer. Picocli, Jackson and Netty still start one after another, for about 0.2 s each.

## The compiler

In a cluster's first half minute the second compiler used 47 s of CPU, beside 105 s of real work.

| `MaxInlineLevel`, `FreqInlineSize`, `InlineSmallCode` | its CPU, s | applying a change, µs, three runs | *quiet* p99 of `cold` |
| --- | --- | --- | --- |
| 15, 325, 2500: the JVM's | 47 | 17.2, 17.7, 18.0 | 165 |
| 6, 100, 2500 | 33 | 18.5, 19.3, 20.2 | 84 |
| **9, 150, 1000** | 33 | 17.7, 17.7, 18.3 | |
| no second compiler in the lower layers | | | 91, but p50 doubles when calm |

The other threads used 13% more CPU in both runs with less inlining, on a machine too busy to be sure
of it. Eight drivers in place of four gave 127 ms, so the takeover's double load is not the main cause.
The worst seconds are those in which the new nodes load. A sender compiled 128 KB of a snapshot in one
turn, on cold code, ahead of live groups; a turn now also ends after 0.5 ms.

## The heap

ZGC collects when its soft limit nears, and that limit can be set while it runs. `HeapTarget` sets it to
1.5 times the heap after the last whole collection, plus what the node allocates in 2 s or in ten
collections' time, whichever is longer. The hard limit stays, so a burst never waits for this.

| *quiet* | GB | calm p50 / p99 ms | restart all, s |
| --- | --- | --- | --- |
| a fixed soft limit of 800 MB | 9.6 | 4.7 / 22 | 5.7 |
| steered, at five collections' time | 7.6 | 5.5 / 21 | 6.8 |

A first version began at 256 MB and collected 45 times in an input controller's first 27 s, so the
estimate of the allocation rate now starts high. At ten times the size, five collections' time cost each
input controller 0.6 cores, hence ten. That let the nine controllers reach 20 GB under overload on 12 cores,
where collections are slow for lack of CPU, not of room. So garbage may take twice the live heap or
700 MB at most, and what is allocated during a collection does not count as live.

These defaults as a whole were not timed on the quiet machine; [figures-0.2.0.md](figures-0.2.0.md) has
what they give.

## Wrong guesses

- That profiles would cure the warm-up. The collector that we need cannot use them, and where they
  worked, `cold` was no better than under ZGC without.
- That the JVM's start was most of a restart. It is a sixth. The rest is a chain: the input layer loads,
  then the logical, then the chassis layer, which is the longest, and each waits for the one above.
