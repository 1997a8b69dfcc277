# Healing: what is built, and the steps that are left

**This is a plan. Only steps 1 and 2 are built.** The figures under "Options" come from a prototype on one core, with 100,000 switches,
50,000 changes a second, 8 logical shards and 160 chassis nodes.

## Problem

The cluster file fixes who runs each shard. A lost replica is never replaced, two dead logical nodes stop every tenant until one is started,
and adding a node takes a whole second tier. Yet these layers keep nothing on disk.

## Options

| | Records a change | |
| --- | --- | --- |
| Give a lost node's whole share to one other | 96 | That one gets double load, and growth still needs tiers |
| 1,024 small shards with a stream each | 178 | Thirteen times the markers, and reports cost two to three times the CPU |
| Move buckets inside live streams | about 96 | The cheapest moves. But reports take silence for confirmation, so any doubt about a bucket's owner is a false `installed` |
| **Fixed shards, and feeds that can be replaced** | about 96 | Chosen. A move loads one node's share again, beside the feed that serves |

So a shard's content never changes, the log says who runs it, and no record's bytes depend on that.

## Steps

1. [Zones](zones.md). Built.
2. [Rebuilding from the past](rebuild-from-the-past.md). Built.
3. **The map in the log.** A section of the state with each node's name, address, zone, rules version and wish to drain, and each shard's replicas.
   A command replaces it only at the expected number. It stays out of the groups and their hash chain, and a restore drops it. The file only seeds it.
4. **Logical nodes are added, drained and healed.** A pure planner wants, in order: a replica for each shard, two, different zones, different hosts, even
   load, few moves. A node is lost once no input controller hears it: after 30 s, or 1 s if its twin is lost too.
5. **Feeds.** A feed is a rules version, a count of logical shards and a set of chassis shards. It takes the place of `layout`. A property test must show
   that other feeds never change its bytes.
6. **Chassis nodes are added, drained and healed.** The heir loads a second feed. With both stores at one group and no part held, it compares each kept switch's
   digest, and swaps the store under the live `Fleet`s. The leaver yields to its twin, the map changes, and the usual hand-back follows.
7. **Balance,** by moving whole shards off a node that stays a quarter over the mean for a minute. New rules become an add and a drain.
8. **Doubling the chassis shards,** by overlapping pairs. `tern resize` stays until then.

## Where each step starts in the code

| Step | |
| --- | --- |
| 3 | `ClusterFile.shards` is the only source of who runs what, for `LogicalController`, `ChassisNode`, `ChassisReplica` and `Targets`. Input controllers count nodes through `Controllers`, and also straight from the file in `StatusRoutes`, `Spread`, `GroupPace` and `InputController`. `VoterNews` already pushes the voters down both links, and can carry the map |
| 4 | A logical node can run any number of replicas behind one `StreamPort`, and a request names its shard. A new replica already continues its receivers' streams. Missing: stopping a `LogicalReplica`, `StreamSender` or `StreamReceiver`, and telling a chassis node of new senders. `Subscription.followSenders` does that for input controllers, but never drops a sender of the file, and `Standby` holds on to the first two |
| 4 | A healed replica must not load before its receivers have dialed it. It allows them 100 ms, and one that is later costs a second load. They learn of it only from the map, so let it wait for them |
| 4 | Step 4 needs no feeds: only the chassis layer's placement shapes bytes. So it is the cheapest large gain. `tern bench --scenario pair --hold 30s` cannot keep its bound until then, and is its test |
| 5 | `Part.cost` counts the catch-ups of all nodes and picks the lane, so one node's bytes depend on the whole placement. In the prototype, moving a standby between two other nodes changed 4 of 3,200 outputs |
| 6 | `Heirs` chooses only second replicas, and from scratch. The planner needs its order of preferences, but must start from the present map |

## Traps

- Give a warming chassis replica no `Fleet` until it has linked to its twin. Alone, it would take itself for the only driver.
- A new feed's receiver may ask for groups from before the feed. The history has no output for those, and an empty marker would be a lie.
- `SpanLeave` removes a switch's rules, so it cannot be how a node gives a switch up.
- Twins do not compare rules versions when they meet. An input controller learns a chassis node's shards once, when the link opens.
- No majority means no new map. That is safe: at worst two replicas race for a switch, whose version rule decides.
- With the past out of reach, chassis nodes still reload. Input controllers that have all just restarted reach back only to about their last snapshot.
