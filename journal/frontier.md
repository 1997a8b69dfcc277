# A change holds up only the switches that it writes

## Problem

Within the documented limits, one tenant could stop all others. Moving a port in and out of a group of 1,000
port ranges held every switch for over 20 s, and pushed the chassis controllers out of the streams' history.
Eight large subnet moves at once took far longer than their size explained.

All times here are single runs on a 32-core machine **shared with other work**, at load averages of 50 to 100.
Counts and shares of CPU can be trusted; differences in time of less than a factor of two cannot.

## What the profiles showed

| Cause | Evidence | Cure |
| --- | --- | --- |
| A group's rules were compiled and sent for each switch, and again when a member came back | 27 MB on the streams for one edit of a group on 30 switches; 70 s of logical CPU for 6 s of toggling | A shard keeps them once, and a switch enforces them by one record. Large groups stay compiled |
| Every switch hashed every rule of a large change, to cancel what stood on both sides | `Delta.between` was 80% of the drivers' samples | Edits that switches share are merged once. A switch looks only at its own keys |
| **Worse than linear:** a backlog of over 100,000 rules was dropped for a resync | No resync for one move, and 16 to 20 for five or eight. A resync reads and compares *all* the tenants on the switch | A backlog is dropped only when it is several times the table |
| The history held built records | 6 reloads in 6 s of toggling | The bulk lane's history holds references to resources, and builds again on demand |

## Options for passing a large change

| | |
| --- | --- |
| **Only make it cheap** (`experiments/frontier/one-lane.patch`) | Built. A move of 19,900 ports is still 240,000 rules to build, and 15 MB for each chassis replica |
| **Manifests from the input layer**, so that a switch waits only for its own tenants' logical shards | Not built. A third of the tenants share the large one's logical shard, and a wide tenant meets every shard, so it cannot reach the target alone. It also changes the input layer's stream |
| **Let a busy logical replica put off whatever it has not reached** | Not built. Replicas would then send different bytes, and could not finish each other's groups |
| **Holds and a bulk lane** | Built. Whether a part is held follows from the log alone. A tenant's later parts are compiled at once, and wait in the chassis layer, where timing may differ freely |

`experiments/frontier/run.py TERN --switches 30 calm move:1 move:1 move:1 move:5 move:8 edit toggle`, with audits
off and `chassis_takeover_ms` at 1000, at commit `7b37e31`, before large changes had to take turns. A move is of
19,900 ports on 20 switches to another network. Times beside a move count from when it was saved.

| a small tenant, median / worst ms | 0.2.0 | only cheap | holds |
| --- | --- | --- | --- |
| in calm | 16 / 53 | 80 / 164 | 22 / 80 |
| other switches, one move (middle of three) | 469 / 1,288 | 203 / 988 | 40 / 126 |
| other switches, eight moves | 633 / 6,887 | 241 / 3,899 | 121 / 445 |
| other switches, group edits | 132 / 432 | 45 / 175 | 31 / 160 |
| other switches, toggling | 451 / 23,951 | 30 / 113 | 26 / 67 |
| same switches, one move (middle of three) | 812 / 1,625 | 791 / 1,643 | 658 / 1,307 |
| same switches, eight moves | 2,537 / 16,142 | 3,355 / 7,459 | 2,881 / 5,489 |
| same switches, toggling | 494 / 23,700 | 70 / 286 | 55 / 182 |
| **for the cluster** | | | |
| chassis CPU for five moves; for eight, s | 92; 112 | 17; 36 | 36; 58 |
| stream bytes for a group edit, MB | 27 | 1.3 | 1.3 |
| reloads while toggling | 6 | 0 | 0 |

The last two columns also have cheaper port ranges, 7 rules at most in place of 30. With the old ranges and holds,
toggling cost other switches 39 / 221 ms and no reload, but the toggler's own switch fell 9 s behind. The last column's
CPU includes a few needless takeovers; in a run without any it was 27 s for five moves and for eight.

## Choice

Holds. The threshold, 2,048 rules, is about 4 ms of building. Large parts share one lane for each logical shard and
stand behind one another there, so a lower threshold would put more ordinary changes behind a huge one.

One thread's CPU for a move of 19,900 ports, warm:

| step | ms | holds up other switches? |
| --- | --- | --- |
| the input layer's state machine | 140 to 350 | **yes** |
| the logical loop: store the records, write the holds | 10 to 20 | yes |
| building, shared by four threads | 200 to 800 | no |
| the chassis loop, in slices of 500 records | 60 to 140 | a slice at a time |
| merging, once; then for each of 20 switches | 40 to 130; 10 to 20 | no |

**The calm path** got cheaper, since small groups are no longer sent for each switch either. For 20,000 port changes
and group edits in 200 tenants, before and after commit `4068fd0`, best of three runs of a throwaway harness: compiling
8.0 and 6.7 µs a change, one shard's store 4.8 and 3.5 µs, records to that shard 6.4 and 4.2. The bulk lane adds one idle
connection beside each of a stream's, with a marker every 100 ms.

## Does the simulation notice?

Most seeds now hold parts of a few rules, and pause the builders at random. `tools/mutants 400`:

| Removed | Seeds that failed | The first one broke |
| --- | --- | --- |
| Writing a switch only up to its frontier | 270 | Prefix |
| Parking other tenants' updates | 227 | Prefix |
| A tenant's later parts waiting in line | 276 | an invariant of the store |
| Holding the switches that an earlier waiting part joins | 263 | the check that a part writes only what it held |
| Undoing parked updates in a resync's table | 83 | Prefix |
| The same for a half-applied part (`HeldPartsTest`) | 392 | the table at the frontier |
| Reporting held and parked updates | 296 | `installed`, said too early |
| Telling the twin of them | 122 | `installed`, said too early |
| Waiting for both lanes while loading | 9 | an invariant of the store |

## Wrong guesses

- That the lanes would do most of it. With them alone, other switches still waited 0.6 s for one move and 3.4 s for
  eight, partly for the input layer and partly for drivers that were merging bundles of 80,000 rules on their loops.
- That one helper thread for each driver would do. A 4,000-rule bundle then waited a second behind the audit of a
  large table, so merges and comparisons have one each.
- That a twin one second behind on large parts is stuck. Short of CPU it is not, and a takeover reads every table.
  It now has three seconds.

## What remains

- **The state machine's pause** now dominates what other switches suffer, and is near the 250 ms target by itself.
- A logical shard with both replicas down still stalls every tenant. That needs the manifests.
- A group's only member on a shard still costs the group's records each time that it comes back. Keeping unused groups
  in the chassis layer has no bound, and a cache there would make the stream depend on the receiver.
- A takeover, even a needless one, reads every inherited table, and a switch's updates wait meanwhile. With tables
  of 320,000 rules, eight moves took 14 s with one and 5.6 s without. Large tables have since been checked one at a
  time; that was not timed.
- The targets at full size were not measured here. In `tern bench --scenario bully --scale 0.25` the logical and chassis
  layers stayed within 8 groups of the input layer, with no reload, but saving a change took seconds on the starved machine.
