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

`experiments/ReportCost.java` gives one input controller 64 shards' reports and 25,000 changes a second
that all wait. On a busy 32-core machine its loop used 0.22 to 0.28 cores. With 320 dead switches, so
that 4,000 waits a second run into their 10 s timeout, it used 0.6 to 0.7. Checking only 1,000 of the
open waits on each tick did not lower that, but it bounds how long one tick can take.
