# Who may say that a tier is gone, and where a rollout's order is kept

## Problem

Testers of 0.8.0 got bad rules onto every switch in three ways: by [one cut line](bugs/cut-off-leader-skips-all-waves.md), with [a tier that could install nothing](bugs/deaf-tier-gets-every-switch.md), and after [a confirmed halt](bugs/halt-is-confirmed-but-waves-go-on.md).
Each time one member acted on its own view, or on an order that only memory held. Upgrades from 0.7.0 must go on working, and its log takes no order.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Where the order is at level 8 | in the log, which stops a member of 0.7.0; hidden in a field of the map; a file on each member | The file. An order counts once a majority has filed it, and only then do chassis nodes hear of it |
| How members share it | through chassis nodes, as before; `/status`; the notes on the log's links | The notes. A halt must spread when the new tier is dead, and `/status` is public. The whole order rides only while a peer lacks it |
| How a stop wins a race | it counts for 10,000 steps; it is filed until a majority has it as the first of its step | The second. The first was built, and [a dead member's stop](bugs/dead-members-step-comes-back.md) then outranked the end of the rollout |
| How a quiet tier shows that it installs | its links to the input controllers; a change with no operations; an empty patch of a switch | The patch. Links do not show a logical layer that answers and compiles nothing. The API refuses a change with no operations, so no reader of events has met one |
| How often | each second; once for each wave | Once, when the wave has settled, and only if no other group comes within 0.2 s |
| A stopped rollout whose old tier is gone | give the rest to the new tier once the map has it; wait for an operator | Wait. Those switches get no changes meanwhile, and the alert pages |

## The simulation

`RolloutSimulationTest` runs the real duty, routes, health and confirmations of three members, both real tiers and twelve switches. Raft is a stand-in, and both releases compute the same rules.
Half of the seeds begin on rules 7 and level 8, half are quiet, and half have a switch that is away throughout.

| Code | Seeds | Result |
| --- | --- | --- |
| 0.8.0's, with its 2 s wait moved to the simulated clock | 60 | 34 failed. The 20 that were listed broke seven different checks: a skipped wave, an unsound wave, a failed tier that stopped nothing, a sound rollout that was stopped, a forgotten order, a lost halt, and a switch that moved after one |
| The first fix | 174 | One failed, by the story's own mistake: it took a logical layer that could still listen for deaf |

It missed all four holes that a tester then found in the first fix. It had no member that dies between filing a step and telling it, which it now has, no operator's `next` during a cut, and no loss of all switches. `PilotTest` has those two.

## Cost

Each wave takes about half a second longer. Each member reads its peers' notes twenty times a second.
At level 8, the rollout's calls get a 503 until most input controllers run this release, and no step is taken while most disks are full.

## The way back, between real releases

`tools/upgrade-test` now also turns an upgrade from 0.8.0 back under load, and then finishes it. Its first run failed in the checker, which took any table of the old rules after a takeover for wrong.
The checker knows only this release's rules. So `--turned-back` names the seconds of the way back, and from a bundle in those until the next takeover a switch is judged as before the upgrade: by order and delay. The run from 0.7.0 does not use it.
On a machine with six runnable threads for each core, the upgrade from 0.7.0 took 100 s, and so outlasted its load. No promise was broken. That load now runs for 160 s, and the way back's for 200 s.
