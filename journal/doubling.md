# Growing past the first shards

## Problem

A layer kept the shards of its founding. Three logical nodes have three shards, and so six places: a seventh node got nothing.
A shard also compiles on one thread, so no further node could relieve a busy one. The cure was a second tier of both lower layers.

## The logical layer

| Option | |
| --- | --- |
| Found it with many shards | Each is a stream to every chassis node, also in clusters that never grow. Not built |
| Log a map with the new count, and start every controller anew, as a restore does | No new code, but it is the takeover storm: every table is read |
| Keep both counts in the map until all have changed over | The former shards could heal too. But every reader of the map would have to know of them. Not built |
| **One map, and former replicas that retire by themselves** | Chosen |

A logical node keeps a replica of a former count for as long as it has a receiver. A chassis node loads a second [feed](feeds.md) from the new shards, 1.5 to 3 s later, and swaps as for any move.
A switch's digest does not depend on how the tenants are divided, so no table is read. If both replicas of a former shard die in those seconds, the old feed stands still. After 2 s of that the node takes the new one, and reads its tables.

The planner doubles only when a node would have no place, or when there are more nodes than shards and one compiles for 0.3 of a core. Doubling at any surplus would let the mere replacement of a node double the streams for good.
Nothing halves them. No half is loaded anywhere yet, so the upper halves go straight to the emptiest nodes.

`HealingSimulationTest` doubles them while no, one and both former replicas die. Its senseless maps also change the count to anything from one to six, on each node at another time.

## The chassis layer

Not built. Its count is in every report, twin link and feed, and in the compiler's index of spans. The least design runs a second tier within the same processes.

## A node of other rules

Each node says its rules version with its readiness. The planner gives shards only to nodes of the version that holds most places.
The map does not store it: a stored version would shut out a tier that was stopped, upgraded and started under its old names.
