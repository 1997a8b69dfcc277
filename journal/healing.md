# Healing: a map in the log, and a planner

## Problem

The cluster file fixed who ran each shard. A lost replica was never replaced, two dead logical nodes stopped every tenant until one was started,
and one more chassis node took 13 new processes in place of 12. Yet these layers keep nothing on disk.

## Options

These figures come from a prototype on one core, with 100,000 switches, 50,000 changes a second, 8 logical shards and 160 chassis nodes.

| | Records a change | |
| --- | --- | --- |
| Give a lost node's whole share to one other | 96 | That one gets double load, and growth still needs tiers |
| 1,024 small shards with a stream each | 178 | Thirteen times the markers, and reports cost two to three times the CPU |
| Move buckets inside live streams | about 96 | The cheapest moves. But reports take silence for confirmation, so any doubt about a bucket's owner is a false `installed` |
| **Fixed shards, and feeds that can be replaced** | about 96 | Chosen. A move loads one node's share again, beside the feed that serves |

So a shard's content never changes, the log says who runs it, and no record's bytes depend on that. It rests on [zones](zones.md) and on
[rebuilding from the past](rebuild-from-the-past.md), without which healing a logical shard would reload every chassis node.

## The map

`ShardMap` lists the nodes, and for each shard two places and at most one heir. A command replaces it only with the next number. It is in no group,
and a restore drops it. A node acts on whichever map it has, so any map may follow any other.

| Question | Choice | What lost, and why |
| --- | --- | --- |
| How does it reach a node? | On a link of its own to each input controller, which the node dials at the port that it uses anyway. The node's readiness goes back five times a second, and is its sign of life | Inside the streams: a node with no shard has none. Input controllers dialing: a node that is not in the map could not tell "not yet added" from "of a second tier", and would drive switches by its file |
| Which of several does a node take? | The leader's, or else a higher number | The highest alone: numbers go back in a restore or a forced recovery |
| When is the first logged? | At level 7, once a node of each layer is heard | At the first move: until then a new leader with an edited file would have reshaped the whole cluster |
| What of a second tier? | Its file shares no name with the map, and is not [all removed nodes](bugs/removed-nodes-take-the-cluster-back.md), so it goes by the file. A leader with that file maps it once a whole layer of the old tier is silent | Seeding again whenever the file differs: `tern node add` makes files differ |
| Whose address counts? | The reader's file, for a node that came from a file; else the map's | The map's alone would end proxies and moves by editing the file. The file's alone would break a name that is used again |

## The planner

`Planner.next` is a pure function of the map, each node's `Attendance` and the logical shards' costs. `Healing` gives a silent node's place to another in one map.
`ReplicaMoves` moves a replica between living nodes in up to three: the heir loads, the leaver yields its switches, the place changes. Two heirs load at a time in a layer.

- **A node is silent only if no input controller hears it.** The leader asks the others before it acts. Silence is counted in ticks, so a paused leader blames nobody.
- **Of two silent replicas, only one is replaced after 1 s.** That halves the loading in the crisis. And if both only hung, one comes back loaded.
- **An heir must have been heard throughout, or for 5 s.** Otherwise the first node back from a general restart would get every shard.
- **Shares are bounded,** at three times the usual for second replicas and eight for the only one. Input controllers that hear one node of 160 must not kill that one too.
- **Each absence doubles a node's wait for its share,** from 10 s. After three it takes a lost node's place only once it has stayed for 30 s. In `PlannerTest`, a node that comes and goes
  at any period up to two minutes causes no move after its sixth return.
- **A move must lower a sum of squares** by a margin: of each node's load, its load in first places, and its load in second places. So moves end, and a load that wavers by 20% causes none.
  Totals alone let one node lead everything. Each kind of place alone gives a fourth logical node nothing.
- **Chassis shards weigh alike,** since switches are dealt to them in turn and a wide tenant is on all. A logical shard weighs a tenth of a core, plus its compiling in the last minute.
- The first plan had no balancing during an overload. That was dropped: adding a node is the cure for one.

## Figures

Small clusters with 6 logical nodes, on four shared cores:

| | Before | Now |
| --- | --- | --- |
| Two logical nodes of a shard die: longest wait | until one is started | 1.2 s |
| A zone dies that held both replicas of some chassis shards: longest wait | until one is started | 1.9 s |
| From 6 to 7 chassis nodes: processes stopped, and started | 12, and 13 | 0, and 1 |

One run each of `tern bench --zones 3 --logical 6 --chassis 9`. The checker passed in all, with no 429 and no reload.

| Scenario | Switches | |
| --- | --- | --- |
| `pair --hold 30s` | 120 | slowest change 0.9 s |
| The same, with a chassis shard too | 120 | 1.5 s |
| `one-by-one`, 5 s apart | 120 | 1.6 s |
| `nodes`, which got through one chassis node's add and one drain | 4,000 | p99 190 ms, against 83 ms in calm. The host withheld about three of the 32 cores |

[Another entry](figures-0.7.0.md#healing) has the figures at 4,000 switches.

## What is left

- The count of chassis shards is that of the founding, so `tern resize` keeps the second tier for more, and so does a new rules version. The logical shards [double](doubling.md).
- A chassis node that starts while it reaches no input controller goes by its file, and does not ask its peers for a map. That is safe, since the switch fences every writer.
- A node that is heard but does no work, such as one cut off from the layer above, is not replaced.

## The exact rules

| When | What happens |
| --- | --- |
| No input controller has heard either replica of a shard for 1 s | Another node takes the shard |
| Each replica of a shard has been silent, or stalled for 6 s | The same |
| One replica has been silent for 30 s, or has not stayed up for 10 s in the last 40 s | Another node takes its place. That is in another zone than the twin, if one has a node with room |
| A node has been stalled for 30 s, or for 5 s if it has lately been absent | Others load its shards, and then take its places. That counts as an absence |
| A node is back for 10 s | It gets its share again. Each further absence doubles that wait, up to 21 minutes, until it has stayed for an hour |
| One logical shard takes several times the work of the others | Its nodes give their other shards away |
| There are over twice as many logical nodes as shards. Or there are more nodes than shards, and one shard takes 0.3 of a core to compile | The logical shards double |

A node is *stalled* if it gets nothing from the layer above, or reaches nothing of the layer below, while another node of its layer does.
A node of a release with other rules takes no shard.
The logical layer begins with a shard for each node. The chassis layer begins, for each node, with as many shards as there are other nodes, up to six.
