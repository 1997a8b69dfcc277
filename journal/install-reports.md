# Knowing that a change is installed

## Problem

`wait=installed` must never answer early, and must not hang on a dead switch that has nothing to do
with the change. Every input controller needs the answer, at up to 25,000 changes a second and 64
chassis shards, which is about a million bundles a second.

## Options

Sizes are worked out, not measured.

| Report | Cost at each input controller | Fault |
| --- | --- | --- |
| One watermark for each shard | Constant | One dead switch hangs every wait |
| Each confirmation | One entry for each bundle: a million a second | Cost |
| A watermark over prompt switches, and a list of lagging ones | Constant in calm | Every tenant waits for the slowest prompt switch, until it is declared lagging |
| Each tenant's first group in flight, and a list of lagging switches | One entry for each tenant in flight, in at most 8,000 reports a second | A wait that runs out within 250 ms can name only a shard's switches, not the very ones |

What a lagging switch lacks had three candidates too:

| Lack | Fault |
| --- | --- |
| Every (group, tenant) that touched it | Grows without bound. It also calls a change installed while the switch lacks the port that the change builds on, or that it repeats |
| Each tenant's first lacking group | A tenant whose VM has migrated off a dead switch waits for it for ever |
| Runs, from a tenant's first lacking group until it leaves the switch | A change waits for a dead switch that lacks the tenant's earlier rules, even if the change itself alters nothing there |

## Choice

Tenants in flight, and runs. A run stays open while the tenant is on the switch, so a dead switch
causes a report only when another tenant is first touched or leaves. Past 512 ended runs the oldest
merge into one that names every tenant, which can make a wait hang but never end early.

Reports carry only what a switch has proved. So they need no roles or epochs: an input controller
takes the word of whichever replica, of whichever tier, knows more, and the twins use the same
reports to trim their backlogs.

A cold replica says that each switch may lack anything up to its first group. The tempting
alternative, to call older changes installed because a snapshot contains them, answers early.

A deleted switch that cannot be reached was the awkward case. Dropping it from waits would let a
standby that is merely cut off from it say "installed". It stays in waits, and is left out only of the
status's `installed` figure, which would otherwise stop for good at a scrapped machine.

## What failed

A disconnected switch is listed with nothing lacking until the tick after its next update. A report in
between passed for a confirmation when the input layer settled tombstones and port numbers; waits were
not affected. A reading of the code found it, not the random fault test, which checks waits only.

## A datapath that is registered again

Pause a switch, change one of its ports, delete the switch, and register its datapath again: the change
read as installed. The tombstone was dropped, and the new key knew nothing of what the old one lacked.
A reading of the code found it. Simulation had not, because its check exempted a datapath whose key had
changed. Without the exemption and without the mechanism below, 231 of 1,000 seeds fail.

| Option | Fault |
| --- | --- |
| Refuse the registration until the tombstone settles | A hypervisor that returns at another address could never be registered. It would also refuse, on replay, a change that a released log had accepted |
| Give the datapath its old key back | The simplest at run time. But keys would then depend on confirmations, and a released log would replay to another chain |
| Keep the tombstone downstream, marked not to be written | Another chain on replay, too |
| The old shard keeps reporting the dropped key | A replica that restarts forgets it, and either replica's word is enough |
| Every new switch lacks everything before it | A hypervisor registered before it is up would hang every wait in flight |
| The state machine remembers the succession, outside the chain | One more list in the snapshot |

The last is built. The state machine already knew the tenants concerned: those with a port number on the
datapath that is in use, or released and not settled.

The first guess, that the new key need only inherit the lacks, was wrong. The old shard can report the
drop before the new shard, the input controller or its own twin has reached that group, and each would
take the silence for a confirmation. So a report names the last group at which it forgot a switch, and
counts only for a reader that has come that far. With the succession but without this rule, 18 of 1,000
seeds fail. `tools/mutants succession reports-from-ahead` removes each in turn.

That still left the record that frees keys for reuse. While the heir's shard had not yet listed the heir as lagging, no
report named the datapath, and the input layer recorded that every switch had confirmed groups that it lacked. Simulation
had checked only waits. It now checks this record too, and has a story in which datapaths keep changing keys: 19 of 1,000
seeds of the old story failed, and 161 of the new. An heir that has not confirmed now counts as lagging there.

## Cost

The first design passed its benchmark, which had 64 shards and 320 dead switches: 0.22 to 0.28 cores in
calm, and 0.6 to 0.7 with the dead switches. Then a run with 100,000 switches listed 42,000 as lagging,
and the `installs` thread filled up. Spreading the switches was about to make 960 shards of 160 nodes.
These costs went by totals:

| Then | Now |
| --- | --- |
| A link and a report for each replica | One for each node, with a section for each shard |
| Each report repeated every tenant in flight | It lists those that changed |
| A wait looked at every shard | An index names the shards whose reports mention its tenant |
| Each batch of reports swept all young waits | A wait is filed under the group, shard or switch that holds it up |
| Every lagging switch was sorted 24 times a second, for a gauge | They are counted once a second, and sorted only for a reader |
| A word on seats searched every replica, and each new link every switch | Replicas are found by shard, and new links share one pass |

Filing only says when to look again. The answer always comes from one reading of the reports as they
are. A cursor that never returned to a shard would be cheaper, but wrong: the replica that listed a
lagging switch may be gone by the end, while its twin still counts that switch as in flight.
`RandomReportsTest` compares answers with a plain reading, and found that the first filing woke some
waits late: a twin that lists a switch for another tenant's sake can vouch for it without new word of it.

Two options were thought through and not built. Merging a node's shards into one report saves a few
bytes, but lets one shard's slow switch speak for the others. Reporting promptly only to an input
controller with a waiting client saves nothing under load, since admission follows every change and each
controller times a sample of them.

`experiments/ReportCost.java` has 100,000 switches and 4,000 changes a second that all wait. For the old
code it was given one shard for each node, and the old timers. The two ran side by side on 8 cores of a
crowded machine, so the cores are rough. Times are from install to answer, p50 / p99 in ms.

| Nodes | Lagging switches; stuck waits | Old | New |
| --- | --- | --- | --- |
| 31 | none | 0.17 cores; 3 / 4 | 0.21 cores; 3 / 4 |
| 160 | none | 0.22; 14 / 20 | 0.25; 17 / 20 |
| 31 | 40,000; 10,000 | full; 135 / 1,376 and 77 / 235 | 0.76; 5 / 46 and 4 / 38 |
| 160 | 40,000; 10,000 | full; no answer in 4 s | 0.77 and 0.83; 20 / 55 and 21 / 59 |

In calm it is no cheaper, with six times the shards. Little of that time is in Java, and five times
the changes cost only 0.31 and 0.35 cores, so it probably goes to being woken by 8,000 reports a second.

The worst case is still dear. A third of it is reading 80,000 lagging entries a second and the tenants
in flight, and another third is looking at waits. A seventh is the leader's list of unsettled switches,
which is still built whole four times a second. The guess that the stuck waits' regular looks mattered
was wrong: making them three times rarer changed nothing.

A report follows within a tick even without news, as TCP finds a lost packet quickly only if another
comes after it. With 400 switches, 200 changes a second and one chassis controller 25 ms away, the
answer came 1.70 ms after the install at the median, against 1.65 in calm. The p99 was 27 against 7 ms.
That run includes the time before the twins took over, which was not set apart.
