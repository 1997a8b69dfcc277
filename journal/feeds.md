# Feeds: how a chassis node changes its shards

## Problem

[Healing](healing.md) needs a chassis node to take on a shard while it goes on driving its others. Three things stood in the way.

- The logical compiler divided its output by node, from the cluster file. A part's cost counted the catch-ups of all nodes and chose its lane, so one node's bytes depended on where every shard ran.
- A node has one store for all its shards, and one stream from each logical shard. Loading again dropped every switch, and read every table.
- Twins, reports and drivers learnt a node's shards once, at its start.

## The logical half

A **feed** is a rules version, a logical shard and a set of chassis shards. A request names one.

| Option | |
| --- | --- |
| Register each feed with the compiler, and index the tenants for it | The plan. The history from before a feed has nothing for it and must say "too old". Two replicas learn of a feed at different groups, and a rebuilt one must hear of all feeds before it replays. Not built |
| Divide the output by shard | A node of twelve shards would get a wide tenant's rules twelve times. Not built |
| **Keep each record with a test for the feeds that get it** | Chosen. The compiler knows no feed, so a feed's bytes cannot depend on another, or on when it was first asked for. The whole history serves any feed |

The test compares the feed with the shards that the tenant's span reached before and after the group. A feed that had the tenant gets the `TenantDifference`,
and one that the span first reaches gets the `WholeTenant`. The two kinds have an allowance each in the prompt lane, so a catch-up that nobody needs holds up no difference.

A span reaches a new shard far more often than a new node. So a catch-up is only a copy of references until a feed asks for it.

`experiments/feeds` compiles the benchmark's 29,768 changes on 4,000 switches, and picks each node's prompt records. The times are of the last three of six passes,
on a busy machine. The other columns are counts.

| For one change | 9 nodes, by node | by feed | 160 nodes, by node | by feed |
| --- | --- | --- | --- | --- |
| CPU, µs | 13 to 16 | 18 to 28 | 26 to 33 | 34 to 39 |
| allocated, KB | 20.5 | 21.1 | 38.4 | 38.9 |
| records sent | 26.8 | 26.8 | 97.8 | 97.9 |
| bytes of history | 1,905 | 1,484 | 7,438 | 1,513 |
| groups with a held part, of all | 0 | 4 | 16 | 46 |

At 2,000 changes a second and two replicas, 10 µs more are 0.04 of the controllers' 8.6 cores.

## The chassis half

The node loads a second feed beside the first, and stores its snapshot on the background loop. When both stand at one group and hold no part, it compares each
kept switch's digest, record and tenants, and puts the new store under the live fleets. The drivers hold only digests and edits that never change, so they notice nothing.

- **Giving a shard up needs no load.** The replica hangs up at once, and the store computes its tables for nobody. The node swaps to a smaller feed 5 to 10 s later, so that several losses cost one load. If it keeps three quarters of its shards, it waits 5 to 10 minutes.
- **Feeds that differ.** The plan was to call the move off. But if the old store is the wrong one, that never heals. The node now takes the newer store as after a restart, and reads its tables.
- **Parts that are always held.** Under a stream of large changes the moment for a swap never comes, so the node stops taking groups until it does. It waits 0.2 s first if a shard has no driver, and else 5 s.
  The first version held lulls that doubled from 20 ms, half a second apart. In `LargeChangeTest` it had not healed after 3 s, and one lull that ends with the moment takes 0.5 s.
- **Twins meet by name.** The link names both nodes, so a leaver with an old map cannot push the heir off its twin. Names, and not places, say who dials and whose terms are even. So twins change places on a live link, and read no table.
- **An heir waits half a second to hear its twin.** Alone it would take itself for the only driver, and read and race for every switch.
- **Leaving is no flaw.** A flaw makes the twin take all switches at once, and read them. A leaver only gives its twin the right to lead, and the usual hand-back moves 16 switches a tick.
- **No map can confirm anything.** A shard's switches follow from their keys, and each report names its shard. An heir says nothing until it has a place, and then starts cold. A dropped shard is taken back
  on the same link, before its lagging switches vanish from a report.

On a busy machine, with 1,000 switches, 300 changes a second and six chassis nodes, one run of each scenario passed the checker with no reload.

| `tern bench --scale 0.25 --rate 300 --zones 3 --chassis 6 --scenario` | Slowest change |
| --- | --- |
| `pair --targets chassis-shard-0` | 1.6 s, of which the planner waits 1 s |
| `nodes` | 39 ms |

With 120 switches, `one-by-one` killed nodes 7 s apart until one of each layer was left. The slowest change of that run took 1.6 s too.

## What the simulation found

`HealingSimulationTest` plays maps that no planner would make, with each node on a map of its own, among all other faults. It also runs the real planner, and kills the giver, the heir, the twin,
both replicas, the leader or the input majority at each step of a move.

- Three of the first 1,500 seeds stopped a node. A report that had been put off ran on a closed link, and looked for a shard that the node had gained since.
- One of 480 seeds found that [keys could be freed too early](bugs/settling-misses-a-switch-that-changed-shards.md) while a shard is away.
- A new replica starts only while no part is held, since its backlog expects updates in order of group. Without that check 40 seeds still pass, so `tools/mutants` has no entry for it.
- `BusyTwinsTest`'s story of jitter failed once after a change that only reordered events. Five of its 600 seeds fail without feeds too: a twin takes over once in vain. That is [mended](gentle-moves.md#twins-under-jitter).

## Feeds and moves, in 0.8.0

A logical layer that begins with n nodes has n shards. A chassis node takes one stream from each logical shard for all its own shards, and names them in its request. That set is its **feed**.
A logical controller compiles without knowing any feed, and picks out each one's records as it sends them.

Every lower node keeps a link to each input controller, by which it gets the map and shows that it lives. The leader's planner makes the map. No record's bytes depend on it, so a node with an old one can at worst race for a switch.

A chassis node that gains a shard loads a second feed while the first goes on serving. When both stand at one group, it compares each switch's digest and changes over. A replica that is leaving first hands its switches to its twin.
When the logical shards double, each chassis node changes feeds in the same way, and a former replica serves until its last receiver has left.
