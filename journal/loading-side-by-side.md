# Loading side by side, from where the switches stand

## Problem

After all controllers restarted under load, the first change was installed after 8 s, and the backlog was gone after 13.5. [The phases](where-the-time-goes.md#the-restart-by-phase) showed work in series.
The input layer loaded, elected and replayed. Then the logical layer loaded, compiled a snapshot for each feed, and only then did the chassis layer store it and dial.
That snapshot was newer than the switches, so up to 1,350 tables had to be [read before they were written](write-first.md). An heir of a lost shard had the same trouble.

On paper the limit is a JVM's start (1 s), the input layer's snapshot (1 s) and one pass over the rules (0.5 s a shard).

## Which group

| Option | |
| --- | --- |
| The log's [installed group](installed-in-the-log.md) alone | One dead switch holds it back for good |
| The switches' versions | An idle switch has an old one, though it lacks nothing |
| Where a logical replica's last receiver left | Needs no message. But a paused receiver takes groups that it never writes |
| **The newer of the log's, and the group that all but the lagging switches have confirmed** | Chosen. It stands still while a shard has no replica |

An input controller applies it to every request for a snapshot, so the logical layer needs no word of it. Chassis nodes get it at the end of each offer of the map, where 0.7.0 does not look.
It is only a hint: the digest still decides whether a table fits. A node uses it only if some of its switches have no driver, and only for a feed's first load. The oldest group may leave the history during a load, and asking for it again could go on for ever.

## A logical replica's past

| Option, only the last of them built | |
| --- | --- |
| Checkpoints, as in [the input layer](rebuild-from-the-past.md) | A chassis node would apply up to 40% of the history that nobody lacks |
| A second compiler, loaded from the input layer | A whole load, on the critical path |
| **Keep what each record replaced** | One small object for each record, up to a quarter of the history's bytes |

An heir's second feed serves only once it has reached the first. So it keeps the updates of the orphaned switches meanwhile, and their fleet begins with those.
A switch that is ahead of a new replica used to be read first. That is now the usual case, so it is taken at its word like any other. It still confirms nothing until it is read.

## Building once

One feed's snapshot of one shard is 116,000 records and 12 MB. It took 0.59 s of CPU on cold code and 0.39 s on warm, and storing it 0.21 and 0.13 s. So the guess that cold code was the trouble here was wrong: it was the same work three times, in turns of 0.2 ms on the live loop.
Snapshots are now cut into slices of 256 resources, which the builders make. Feeds that ask for the same past group share one build for all shards, and ask the same replica first.

## Figures

At full size on 32 quiet cores, in turns with 0.7.0, at `6ee0bef2`. That also has [G1](heaps.md), so these are not the gains of loading alone, and its steps were not timed one by one. The machine's CPUs waited 1 to 5 s for the host in each run, and 36 s in the first of 0.7.0.

| Seconds | 0.7.0 | Now | Of the medians |
| --- | --- | --- | --- |
| `backlog --hold 1s`: logical shards have loaded | 4.6, 4.4, 4.2 | 3.1, 2.7, 2.9 | |
| chassis nodes have | 7.2, 6.5, 6.1 | 4.7, 4.8, 4.8 | |
| **the first install** | 8.33, 8.08, 7.42 | 5.46, 5.30, 5.27 | 0.66 |
| **the last of the backlog** | 15.11, 13.53, 12.87 | 9.90, 9.62, 9.22 | 0.71 |
| `pair` in both layers: the heir has loaded | 2.6, 2.3, 2.4 | 1.8, 1.8, 1.7 | |
| **the slowest change** | 4.05, 4.04, 4.01 | 2.17, 2.11, 2.07 | 0.52 |

No table was read for want of a fitting digest. All switches were connected 0.1 to 0.3 s after the load, where dialing had taken 0.7 s.

The checker passed `pair`, and **failed every run of `backlog`,** as it did 0.7.0's. Its findings were not kept. No install took 10 s, so the likely cause is answers `installed` that did.
With 600 switches and the bound lifted, it passed.

### Beside a giant

A tenant had 15,000 ports on 500 switches, and all chassis controllers were killed for 1 s. The runs took turns on the idle cores of a busy machine, at the lowest priority, and the second of this version ran beside a build.
The times are of the giant's slowest change, and include the outage. The checker passed, with the bound lifted. The giant of 100,000 ports has not run.

| Seconds | 0.7.0 | Now |
| --- | --- | --- |
| until the switches had it | 9.2, 6.5, 6.2 | 3.7, 10.2, 2.9 |
| until the answer `installed` | 9.5, 6.6, 6.3 | 5.9, 15.2, 5.2 |

That answer still waits for every table to be read, which is [quicker now](sums.md).

## Again, at `23fee132`

These took turns with 0.7.0 (`c56abb2f`) on a fresh machine of 32 cores, with seeds 60 to 62. Each turn ran `./tern bench --scenario` with these three:

- `backlog --hold 1s --duration 20s --warm-up 5s`
- `pair --targets logical-shard-0,chassis-shard-0 --hold 12s --duration 20s`
- `kill --duration 15s`

| | 0.7.0 | `23fee132` | Of the medians |
| --- | --- | --- | --- |
| The whole turn's wait for the host (`vcpu_wait_s`), s | 38, 2, **291** | 2, **110**, **84** | |
| `backlog`: the first install, s | 7.61, 6.94, 9.54 | 5.80, 5.37, 5.35 | 0.71 |
| the last, s | 15.36, 12.05, 17.43 | 8.14, 6.66, 7.52 | 0.49 |
| changes that the checker found late | 1,879, 173, 7,231 | 0, 0, 0 | |
| 429s, thousands | 98, 50, 142 | 0, 0, 0 | |
| `pair`: the slowest change, s | 4.26, 3.59, 3.80 | 2.16, 2.23, 2.51 | 0.59 |
| `kill`: the slowest change, ms | 189, 271, 249 | 117, 229, 148 | 0.59 |

The checker failed all three of 0.7.0's backlogs, and passed every other run.
A turn that waited over 50 s mostly times the host, and **three of the six did.** The quietest turn of each, with different seeds, gives 0.84, 0.68, 0.60 and 0.43 for the four ratios.

## What is left

The controllers' 19 cores are now busy from the first second to the last, so the next gain must come from less work.

- Changes are let in only at 5.1 to 6.0 s, once the chassis layer has loaded. That wait kept a loading layer from reading tables first, which it no longer does. Ending it [gained nothing clear](sums.md#what-else-was-tried).
- The answer `installed` waits until its tables are read, and reads yield to the backlog's bundles. At full size that passed 10 s, until [tables were summed](sums.md).
- The slowest input controller is ready at 4.5 to 5.1 s, after a replay of 2 s beside the other layers' loads.
- An heir spends 1 s of its 2.1 waiting for the planner.

| Not built | Why |
| --- | --- |
| Replaying during the wait for witnesses | The snapshot has loaded only 0.5 s before that wait ends. It needs a commit index on disk, which an old or damaged disk makes doubtful |
| Storing a snapshot as it arrives | It could save 0.5 s. But records would reach the store before their marker has proved them. Only the switches' addresses are used early, to dial |
| Tenants with waiting changes first | A switch's version covers all its tenants, so it cannot move before they are all known |
| A chassis node's local copy of its feed | A prototype loaded in 2.9 s against 5.8, and the first install stayed at 7.0 s. Chassis nodes now load as the last input controller becomes ready, so a copy would again wait for that. It adds stored state, and helps no heir |

## A start, in 0.8.0

Input controllers that restart together offer their snapshots before they have a leader. The layers below load those, and then follow the replay. Both layers also listen to any input controller that joins later.
If no sender can continue from a replica's snapshot, it takes the next from the sender that has come furthest.

A chassis node whose switches have no driver loads the group at which they stand, and dials them meanwhile. A logical replica builds that snapshot once for all feeds, on several threads.
