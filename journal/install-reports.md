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

One fault is still there. When a deleted switch's datapath is registered again, its tombstone is dropped,
and the new key inherits nothing of what the old one lacked. Earlier changes then read as installed on a
switch that never took them. Simulation misses it because it exempts a datapath that has changed keys.
Refusing the registration until the tombstone settles would block the replacement of a dead hypervisor, so
the new key should inherit the lacks. Neither was built.

## Cost

`experiments/ReportCost.java` gives one input controller 64 shards' reports and 25,000 changes a second
that all wait. On a busy 32-core machine its loop used 0.22 to 0.28 cores. With 320 dead switches, so
that 4,000 waits a second run into their 10 s timeout, it used 0.6 to 0.7. Checking only 1,000 of the
open waits on each tick did not lower that, but it bounds how long one tick can take.
