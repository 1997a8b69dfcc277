# One measure of work

## Problem

Limits counted requests and records. So a tenant within all of them could hold up everyone: by moving one port in
and out of a group of 1,000 port ranges, or with seven others moving a large subnet each. `tern bench --scenario bully`
was written first, to see the whole of it. Before this change, at scale 0.1, tenants on other switches had a p99 of 6.4 s
and drew 7,409 refusals, the bullies drew almost none, and the checker failed on delay.

All times here are single runs on a shared 32-core machine, at a load average of 30 to 100. They show orders of magnitude only.

## Where the price is worked out

| option | |
| --- | --- |
| In the state machine, which refuses | Exact, and free of races. But the rules would then decide what a log replays to, so the price could not follow the pipeline. And a refused move has already held the apply thread |
| Measure each change when it is applied, and charge afterwards | Every controller sees the same charges for nothing. But a whole burst is admitted before the first is applied, and reads are not in the log |
| A dry run before each change | Exact, but it doubles the cost of applying, and a refusal takes as long as the change: 120 ms or more for 19,900 ports |
| **An upper bound from a recent catalog**, with rule counts taken by compiling samples | No hop and no replicated decision. It is not exact, and the catalog trails the log |

Only the last was built. `RuleEstimate` and `RewriteEstimate` stay, since old logs were refused or accepted by them. They
now serve only the fixed 413 limits.

Controllers tell each other what they admitted through a command that changes no state. That gives one order for free, which
settles who has the turn for a large change. It is sent only when there is something to tell, so operators' small changes in a
calm cluster send none. Until the feature level rises, each controller counts alone.

## What there is now

| before | after |
| --- | --- |
| a tenant's rate, at each controller | a tenant's budget, at all together |
| a second rate for changes that fan out | the same budget |
| at most 16 of those unanswered | turns, for large changes |
| a limit on the log's queue | the cluster's budget, from admission to the switches |
| a limit on the unwritten backlog | the same budget |
| max-min shares of each second's requests | each tenant's part of that budget |
| unanswered requests; stale requests; held refusals | kept |

That is nine limits before and seven after. They counted in four ways (request units, changes, records, resources that refer),
and now count in one. The code is not shorter: pricing takes about 500 lines.

Operators' changes count toward the share and the turns of the tenant that they touch most, but not toward its rate. The usual
load's widest tenant is changed faster than any fixed rate that would stop a bully.

## The rest after a large change

The lower layers let other switches pass a large change, but the apply thread does not. Moving 19,900 ports takes it 115 to
190 ms when warm and 300 to 550 ms when cold, and the profile is flat. For the others' p99 to stay, that must be under 1% of the time.

| rest | result |
| --- | --- |
| 20 times the change's install time, 20 s at most | At scale 0.25, two moves in 30 s left other switches with a p99 of 540 ms. By arithmetic, the 50 times that is needed would refuse `--scenario wide`, whose surges hold the apply thread for only a few ms |
| 1 s for 500 resources, or four times the install time if more | Chosen. `wide` at scale 0.1 drew no refusal |

The cost: in a busy cluster, the next large change may wait 35 s. With nothing else going on there is no rest.

## Results

| run | before | after |
| --- | --- | --- |
| one port in and out of a group of 1,000 ranges: a bystander's worst | 18 s | 76 ms |
| eight tenants of 19,900 ports that move: the slowest change | 27 s | 2.4 s. Of 34 moves, two were accepted, and no bystander was refused |
| `bully` at scale 0.1: other switches, p99 and worst | 6.4 s, 8.1 s | 0.6 s, 0.7 s |
| the same switches, worst; any change, worst | 11.2 s, 13.6 s | 2.1 s, 2.3 s |
| 429s to the usual load | 7,409 | 0 |

The "after" of `bully` also killed one controller of each layer, and capped heaps at 1 GB: none died or reloaded. Its bullies lay
on four switches, not two. The gain is not admission's alone, since reads left the apply thread and large changes stopped holding up
other switches at the same time.

Refusal does not make up for a lack of CPU. At load averages over 100, one run at scale 0.1 refused 289 ordinary changes. One at
0.25 took 8 s before the bullies began, and failed the checker. At 60 to 120, `OverloadTest` passed the checker but failed its own
limit, before and after refusals were made cheap: 429s took 1.3 to 1.8 s at p99, against 1 s. The earlier code was not run through
that test on the same machine.

## What I got wrong

- **I priced a change by how it differed from the catalog.** A subnet "moved" to where the catalog already showed it was nearly
  free. The catalog trails, so the bullies got 193 moves through in 15 s, and the others' p99 was 1.6 s. A tenant can flip any
  field that way. What an operation sets now counts as new, so writing a large resource unchanged costs as much as changing it.
- **Any refusal cut the floor to an eighth.** The backlog that one tenant had built then shut out all the others. A unit test found it.
- **The search found** that binding an unbound port was not charged for its security groups. With that mended, 80 more seeds
  wrote at most 0.8 rules for each part of the price, and allocated at most 2.6 times what it allows. Names with one hash, in 14
  seeds of up to 15,000 ports, took up to five times the time.
- **Refusals were thrown, after pricing.** In a flood they are most of the work, so they are constants again, and come first.
- **A profile under the bullies** had a tenth of an input controller's samples in measuring tenants for their price,
  and a fifth in suggestions for long misspelt names, at one unit each. An unchanged tenant is no longer measured again, and a
  missing name is charged by its length.

## What an audit and an upgrade showed

| fault | cause | now |
| --- | --- | --- |
| An input controller cut off from the chassis layer refused for 4 s | It took its own deafness for a standstill | Reports in the log carry how far the switches are written, and a controller that knows more answers one that waits. Silence does not cut the floor |
| `Retry-After` was 11 after a stall of 3 s | The excess was divided by a drain that tended to 0 | Always 1. Nothing tells when a stall will end |
| A tenant's `Retry-After` was too short | It was worked out before the refused body was charged, without the large debt, and before word came from other controllers | It is worked out last, and the refusal of a long body waits 150 ms for that word |
| A full-size upgrade on starved cores drew 61,107 refusals | Probably delay taken for a queue; see below | The floor is not cut below what drained in 3 s. The log's queue is judged apart, by the log's own speed |

Two tiers cannot read slower than one, since the faster one counts. But layers that keep up with a delay of 2 s hold 2 s of work,
and the limit was 1 s of drain. Refusing lowered the drain, and so the limit, down to the floor. The upgrade's median delay was 1.2 s.
A unit test shows this; that run's records were not kept.

I first allowed 3 s of drain at any load. In a flood with slowed chassis controllers on starved cores, changes then took over 10 s
and `OverloadTest` failed the checker. So above the floor the limit is still 1 s.

Not counting silent chassis controllers at all would have been shorter. But one that is silent from overload would then lift the limit.

## `OverloadTest` beside 0.2.0

Both ran at once on the shared machine, one run for each row. The figures are the p99 of a 429 in seconds, with the logical and then the
chassis layer slowed. The limit is 1 s.

| step | cores | 0.2.0 | this code |
| --- | --- | --- | --- |
| as first written | all, load about 110 | passed | 2.2, 1.6 |
| the fixes above | all, load about 110 | 0.4, 0.6 | 1.4, 1.4 |
| a flood is refused unparsed and without the lock; time unread counts as held | all, load about 60 | 0.4, 0.4 | 0.6, 0.5 |
| the same | 12 for both | 0.7, 0.5 | 1.5, 0.7, and late changes |
| 3 s of drain only below the floor | 12 for both | 0.9, 0.4 | 0.9, 0.7 |
| HTTP threads that are 200 ms behind take no more of a flood | 12 for both | 0.8, 0.8 | 1.1, 1.3 |

So it was the code. The log now saves up to twice as much of a flood, and the HTTP threads, which also price it, fall behind first.
The last step was kept though its run failed: few refusals were slow after the first 10 s, against over 4,000 in the fourth row.
What remains is the flood's start on cold controllers, where the log takes back what has waited 2 s. 0.2.0 does that too.

## What is not covered

- The search does not run the lower layers. It counts the rules that they must write.
- A read of a missing name, or a reference to one, pays nothing for its suggestion.
- A bucket is heard of elsewhere 50 ms late, so a first burst can be spent once at each controller.
- Nothing here counts the streams' history in bytes. No run reloaded, but that is measured and not proved.
