# Twins in different zones

## Problem

Release 0.5.0 knew hosts and no zones, and only in the chassis layer. With 6 logical and 9 chassis controllers dealt to three zones, the loss
of one zone left a ninth of the switches with no controller. Logical twins were neighbours in the file, even on one host.

## Options for choosing the second replica

The first replica of shard s stays on node s modulo n, so every node leads equally many. Only the second is chosen.

| | |
| --- | --- |
| **The next few nodes in another zone**, as 0.5.0 did for hosts | With zones listed in a row (`aaabbbccc`), all of a zone's logical shards land on one node |
| **Sort by zone, and shift by the largest zone's size** | Not built. Replicas come out even, but by hand calculation a node at a zone's edge inherits nearly all from one other zone |
| **Local search on a sum of squares** | Not built. Every node computes this at its start, and the status at each request |
| **Greedy, in rounds, with one look ahead** | Built, as `SecondReplicaChoice` |

Plain greed gets stuck: with zones `abcc` it gives a to b and b to c, and then both shards of c must go to a and b. So in each round a zone that
has a part in every remaining deal is served first, which is Hall's condition.

`PlacementTest` tries every way to fill up to four zones with up to six nodes each, in order and shuffled:

- Every node has exactly as many replicas as any other, unless a zone has over half the nodes. That zone then has one replica of every shard.
- With equal zones (six shapes), the survivors of a zone drive exactly equal shares.
- With uneven ones, the busiest survivor drives at most 1.34 times the mean. Equal replicas and equal inheritance conflict there. Replicas
  won, because they cost memory and CPU all the time.

## A request names its logical shard

With uneven zones one logical node has several second replicas, and it has one port for them. They share a loop, and `StreamPort` gives a link to the
sender that serves its first request. No wire format changed: the request's `layout` now also hashes the logical shard's index and count.

That is needed for safety too. Before, a port implied a shard. A zone that was edited in only some copies of the file would have made a chassis
node take one shard's records for another's.

Handing a link from one loop to another would keep a loop for each replica. It was not built: no node has many replicas yet.

## From 0.5.0

A file with no zones gives the same placement as before if all hosts differ, or all are one, or they repeat evenly in turn. Otherwise it may differ.
That is safe because rules version 6 needs a second tier anyway, and the number of shards is the same. The status asks each node what it runs,
so it stays true for the old tier.

## Gateways

A tenant's gateway is still the one that scores highest. When that is down, it is the best outside that one's zone. The gateways of a zone are
not all declared down in the same review, so without this a tenant could move to another that is about to be.
A change of a gateway's zone places the tenants again if any gateway is down, since a router and a later floating IP must agree.

## Figures

`tern bench --scenario zone --scale 0.03 --small --logical 6 --chassis 9 --duration 20s --hold 8s`: 120 switches and 60 changes a second. The leader's zone is
lost with its switches. Each row is one run on four cores of a 32-core machine that was **heavily overloaded**, so the times are upper bounds.
No run had a 429 or a reload, and the checker passed all.

| `--fault` | Load average | Slowest change to the other switches | The zone's switches current after its return |
| --- | --- | --- | --- |
| `cut` | 84 | 0.20 s | 1.0 s |
| `kill` | 201 | 0.92 s | 1.3 s |
| `pause` | 201 | 1.18 s | 0.5 s |
| `pause`, with `--wait-reachable` | 212 | 0.92 s | 0.7 s |

A first run at full size was given up: at a load average of 188 it saved a tenth of its changes even before the fault.

## At full size

On a machine of its own, the leader's zone was killed, paused and cut off three times each, with seeds 8100 to 8108: see [the figures](figures-0.7.0.md#a-lost-zone).
The p99 of those runs was 212 to 323 ms, and the p50 7 to 15 ms. Where the slowest change's 0.6 s goes was not measured.

`--scenario pair --hold 12s` at that size broke the bound, as it must until a lost shard is replaced: 16.6 s, and 282,485 429s. No chassis controller reloaded.
