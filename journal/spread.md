# Many twins and one stream for each chassis node

## Problem

A chassis layer of n nodes had n shards, each on two neighbours. At 100,000 switches one neighbour inherited all of a dead
controller's switches, and the median install took five times as long until that controller was back.

Each node also had two compute loops, two stores and two sets of streams. A group cost 2.6 ms of CPU whatever it held, and
36 of its 70 sends went from the six logical replicas to the six chassis replicas.

## Options

| | |
| --- | --- |
| **Pairs of neighbours** | The old design, last in commit `a216ccf` |
| **More shards, each with its own loop and streams** | Not built. It spreads the load, but multiplies markers and copies of span-wide rules |
| **Any pair for any switch** | Not built. At 160 nodes each would trade heartbeats with 159 others |
| **Up to six twins, one stream** | Built. A pair of nodes is simply a shard, so twins and reports work as before. The logical layer routes by node, and sends a switch's records to both of its nodes |

Six is a guess, not a measurement. An heir gets a sixth more work, and a node has at most 12 twin links if hosts are distinct, however large
the layer. The markers that a logical replica sends fall from 2n to n.

## Figures

`tern bench --duration 20s --scenario S` at full size, with three nodes in each layer, on an otherwise idle 32-core machine. The two
took turns, and each cell is one run with seed 1. The checker passed in all. The second column is `ebc6d6a`, which still reports
on a link for each shard, with the two experiments below on for some nodes. Those account for about 0.1 of the cores saved.

| | pairs | spread |
| --- | --- | --- |
| `calm`: p50 / p99, ms | 5.5 / 19.7 | 5.1 / 15.6 |
| cores: logical, chassis | 1.04, 6.70 | 0.78, 6.29 |
| `kill`: p50 / p90 / p99 / worst, ms | 10.6 / 45 / 119 / 229 | 8.9 / 35 / 113 / 268 |
| cores | 1.56, 7.18 | 1.35, 7.05 |
| `wide`: p50 / p99, ms | 5.0 / 26.2 | 4.9 / 26.6 |
| cores | 0.98, 6.61 | 0.78, 6.43 |
| chassis memory in the three, MB | 2,526; 2,956; 2,966 | 2,172; 2,504; 2,826 |

The host held up the calm run of pairs (17 s of waiting for cores, against 3), so its p99 says little. The fair reading is 0.4 cores saved,
and the same latency. With three nodes an heir gets half of the switches, so these runs show only a part of what spreading is for.

## Choice

Spread. It has two prices:

- Two failed chassis nodes share a shard more often: always up to 13 nodes, where before only neighbours did. In a layer of seven or more they then stop a sixth or
  a third of one node's switches, instead of all.
- Operators had been told to keep only neighbours on different machines. So the placement passes over nodes of the same host, and
  now depends on the hosts in the cluster file. A chassis node sends a fingerprint of it, and a logical node with another refuses it.

## Cheaper standbys: tried, and left out

Each was switched on for some nodes of the runs above, and compared with the other nodes. Figures are a node's loops, in cores.

| | without, `calm`; `wide` | with | |
| --- | --- | --- | --- |
| A standby sets updates aside in one queue, and drops those that its twin confirms. The driven switches then go first (`experiments/set-aside.patch`, on `303e218`) | 0.411; 0.409 | 0.39; 0.39 | 0.06 of the cluster's 10 cores, for over 100 lines. A switch that acted without first taking its updates back would write a torn table |
| A logical node's two replicas share one loop | 0.23; 0.22 | 0.18; 0.18 | 0.15 cores in all, but snapshots for cold chassis nodes would be built on half as many threads. That cost was not measured |

Late copies from standbys and followers were not built again. The prototype saved 0.9 cores at 1,160 groups a second and with
twice the chassis streams. Both have fallen since, and a late copy hides neither a stuttering sender nor a lost packet.

## Wrong guesses

- That halving the chassis streams would be a large part of the saving. The logical loops fell by a fifth, and the compute loops by a tenth.
  Four fifths of a chassis node's CPU is spent elsewhere, mostly by its drivers.
- That a standby's cost lay in its backlogs and their ticks. Taking those away saved 5% of the compute loop.
