# What real switches cost

## Problem

Simulated switches have no interfaces. So `tern bench` skips the database, seating, `up`, and the two scripts on each hypervisor.
`tools/ovs-bench.py` did too, since it plugged by number. It now labels its interfaces, waits for `up`, and sends traffic.

## Method

```sh
tools/ovs-bench.py /dev/shm/run --switches 200 --warm-up 200 --rates 100 --seconds 25 --release UNPACKED_RELEASE
```

That is 200 Open vSwitch 3.1 with 3,000 dummy interfaces, and 100 changes a second: for each switch, the rate of the full size. Half of them plug an
interface in. Each port sends a datagram every 5 s, which keeps its flow in the datapath. There is no TLS, no wire between the switches, and no checker.
0.2.0 has no labels, so it gets interfaces at their numbers and does no seating at all.

Everything shared one otherwise idle machine of 32 cores. The table has the medians of three alternating runs.

| | 0.2.0 | 0.3.0, with the changes below |
| --- | --- | --- |
| Install p50, ms | 7.2 | 8.5 |
| Install p99, ms (range) | 14.5 (13.9 to 15.0) | 18.3 (17.1 to 19.3) |
| Until an added port is up, p50 / p99 | | 17.7 / 35.2 |
| Cores: input, logical, chassis | 0.98, 0.28, 0.82 | 1.30, 0.27, 1.24 |
| Cores: all `ovs-vswitchd`, all `ovsdb-server` | 4.37, 0.06 | 6.59, 0.28 |
| Cores: all `tern-guard`, all `tern-upkeep` | | 1.93, 1.01 |
| Bundles with two round trips | all | 0 of 65,000 |

So knowing interfaces by their labels still costs time. A hypervisor spends 4.9% of a core, against 2.2%. Seating changes the bridge's
configuration three times for each plugging instead of once, and the switch reads no bundle meanwhile. That probably explains most of the gap;
it was not isolated. The third change, which withdraws the request, [is needed](seats.md#withdrawing-the-request).
In a profile of a chassis controller, news from the databases took half of the time spent in Java. Each update rebuilds the whole bridge; that is not tuned.

## The scripts

They were the largest gap. These are single runs of 60 switches at 30 changes a second, on a busy machine.

| Cores | `tern-guard` | `tern-upkeep` | `ovs-vswitchd` |
| --- | --- | --- | --- |
| 0.2.0 | | | 0.43 |
| Before | 0.80 | 0.63 | 0.78 |
| The guard looks only after a change that leaves its row unsettled | 0.79 | | |
| It looks only while some row is still unsettled, with one listing | 0.50 | | |
| The upkeep rests | | 0.25 | 0.80 |

Nearly all of it is starting Open vSwitch's tools, at 5 ms each. The first filter was expected to halve the guard's work, and did nothing: a
plugging's later changes gather during the first look, and each asked for a second one. Acting on each line of the monitor would spare the listing,
but [that fell behind](seats.md#a-row-outlives-its-device). A plugging now takes two or three of those tools, where it took five or more.

The guard also waits until a new row has a number. It could stamp a row that had replaced its namesake before the switch wrote the old seat into it,
and then left it on that seat until a controller came. That was found by reading, and shown by pausing the switch during the replacement.

The upkeep skips the seconds in which 500,000 new connections a second could not fill half of the table, so it looks every 4 s at an empty one.

## A new seat

A bundle that gave a seat first raised the fence in the database, and so could not go [in one trip](one-trip.md). But the fence has only to stop the charts
that give that seat to another. So the compute loop tells the usher the group since which no seat has been given twice. If the fence is past that, the
seat is empty and nobody asks for it, the bundle waits for nothing. A replica that has just connected, or has forgotten more than 64 former seats,
assumes a reuse at that group.

The usher could have worked this out from the bundles that it sends. But a replica that drops its backlog can skip a seat that came and went.

The test of a delayed write moved an interface to a seat that had never been anyone's, which no chart can ask for. It now uses a seat that is
taken away and given again, at once and after a hundred others.

## Other paths

`tools/time-paths --rounds 1 --release UNPACKED_RELEASE` ran once for each release, at full size on 8 cores of a busy machine. Differences under a third are noise.

| ms | 0.2.0 | 0.3.0, before the change below |
| --- | --- | --- |
| Read one port; list 5,000 | 0.7; 40 | 0.7; 40 |
| Dry run of a small change; of moving a subnet of 5,000 ports | 1.2; 346 | 1.3; 297 |
| 10,000 operations; the same with `tern apply` | 673; 1,559 | 662; 1,918 |
| Create, move and delete a tenant of 5,000 ports | 1,831; 2,164; 1,254 | 2,291; 1,912; 1,770 |
| `tern get ports`, 60,000 of them | 2,625 | 2,054 |
| `tern get` of one port | 390 | 532 |
| `tern --version` | 245 | 376 |

Every command had become 130 ms slower. The rehearsal that fills the start-up cache printed the main help, which loads every command, and so
`Authority`. The JVM links the whole cache as it starts. That class needs one from Bouncy Castle, whose jar is signed and so cannot be cached, and each start
checked the signature. The rehearsal now leaves those commands out.
`tern --version` went from 419 to 285 ms, against 295 for 0.2.0 (means of 16 runs in turns, on the busy machine).

A plain class archive, picocli on the boot path and no replayed profiles were each tried once. None took more than 30 ms off a `tern get`.
