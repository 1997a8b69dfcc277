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

MEASURED
