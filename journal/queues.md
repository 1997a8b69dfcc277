# Fair queues in place of turns

## Problem

[Budgets and turns](work.md) stopped bullies, and honest users with them. One "large" change ran at a time in the whole cluster, with a
rest of up to 35 s and no queue. The price was worked out beforehand and paid whatever happened, so a tenant with no ports could delete
20,000 missing ones every 40 s, and keep another's revocation out for over six minutes. Four equal tenants got 29, 19, 0 and 0 turns.
Eighty tenants, none of them "large", held one switch for 16 s. Times had been counted from the last refusal, which hid all this.

## What a change costs

| option | |
| --- | --- |
| A price beforehand, as before | It restates the pipeline, must assume that the change is valid and new, and every calm change pays for it |
| Measure afterwards, and nothing else | Exact, and every controller sees every change, so nothing need be reported. But 80 tenants' first changes are all in the log before one is known |
| The state machine sends a large change back with its exact cost | No race. But it applies each large change twice, needs a new command, and freezes a tuning threshold into what logs replay to |
| **Measure afterwards, and let only one change that *may* be large into the log at a time** | "May be large" needs only the body's length and the tenant's size. A false alarm costs one commit, and a wait if its switches are full |

Only the last was built. The charge is the time on the apply thread, plus the rules that `RewriteEstimate` already counts for the limit on
one change. A security group is charged by the rules that differ.

## Three controllers, one switch

All controllers hear that a switch is free at the same moment, so left alone each would send it a large change: three or five moves
where one takes 2 s. Time slots need clocks, and a back-off cannot separate newcomers that have used nothing. So there is a baton, asked for
through the log with the command that turns used. It is held only until the change is applied, not until it is installed. The nearest
controller would always win it, so each says whose change waits there, and gives a lighter tenant 100 ms to get there first.

## What is bounded

| what | bound | who waits |
| --- | --- | --- |
| rules that a switch has yet to write | 50,000 | large changes for that switch, and the tenants that filled it |
| rules of all large changes under way | the limit on one change | large changes |
| saved work that is not written | a second's drain, or the floor | everyone, lightest first; a flood is refused |
| a controller's changes on their way to the log | 500, or an eighth of a second's drain | the same |
| the apply thread | a tenth for large changes of tenants over their share | those tenants |
| a tenant's changes on their way to the log | 16; one if it is over its share | that tenant |
| a tenant's time on worker threads | a tenth of a processor, but only while it has several jobs waiting | that tenant |

A tenant no longer has a rate at which it is refused, so a restart has no budget to refill. Holding a flooding tenant's requests for 500 ms also does
what the separate pacing of refusals did.

## Results

One run each, on a 32-core virtual machine with nothing else running. Times are from the first sending until installed.

| `tools/heavy-work`: 800 switches, 200 changes a second | queues | 0.2.0 |
| --- | --- | --- |
| ten subnet moves at once | 0.53 s | 0.72 s |
| drain 40 hypervisors | 1.20 s | 0.91 s |
| import 3,000 tenants | 1.66 s | 1.15 s |
| worst revocation meanwhile: other switches; the same | 0.23; 0.26 s | 0.31; 0.62 s |

The drain and the import are slower than without admission, probably since their parts enter the log one by one. On 8 busy cores a later
run gave 0.88, 1.12 and 1.34 times 0.2.0's times.

Under a calm 1,000 changes a second, admission was in 44 of an input controller's 1,502 Java samples, and `RewriteEstimate` in 41.

| `tern bench --scenario bully --duration 30s`, full size, ms | first form | ordered by large work |
| --- | --- | --- |
| p99 before the bullies | 12 | 12 |
| other switches: p99; worst | 496; 987 | 169; 368 |
| same switches, worst | 19,874 | 1,131 |
| worst revocation: other switches; the same | 624; 1,793 | 182; 582 |
| bullies' subnet moves saved (turns saved 1 in 40 s) | 30 | 46 |
| 429s to others; reloads | 11; 0 | 0; 0 |

The second run also had other work on the input controller's state, so the gain on other switches is not the order's alone.

These had 8 cores of a busy machine:

| | turns | queues |
| --- | --- | --- |
| large changes of four equal tenants in 120 s | 29, 19, 0, 0 | 611, 613, 590, 621 |
| a revocation beside a tenant whose long changes fail | refused after 393 s | under 0.1 s |
| a small tenant's worst on a switch that 80 tenants load | 16 s | 3.7 s |
| eight tenants move 19,900 ports at once, on the same switches | one accepted | five or six in 6.3 s; the rest get a 429 after 5 s |

Those refusals stay. Each such move keeps the switches for over a second, so the eighth would start after 7 s or more. A failure just then
would break the promised 10 s, so that queue is simply too old.

## A switch that is taken over

With one controller of each layer killed, `bully` at scale 0.25 on 8 cores gave a worst bystander of 8.3 and 6.9 s on the bullies'
switches, in two runs. A trace showed why. Under load a switch was often overtaken, and then listed as "being checked". Admission took
that for unreachable, forgot the switch's load, and let the next move in. Reports now tell a switch that is being mended from one that cannot be
reached, and the first keeps its load. That was not the whole cause: the next run still gave 6.1 s on the same switches and 1.2 s on others,
against the 3 s and 500 ms that are wanted. On those cores one move alone took up to 3.5 s.

At full size on 32 idle cores, both runs keep every bound, so that miss was probably a lack of cores. Each is one run of
`tern bench --scenario bully --duration 30s`, and the second adds `--targets leader,logical,chassis --jvm=-Xmx2g`.

| ms | bound | calm | one of each layer killed |
| --- | --- | --- | --- |
| other switches: p99; worst | 500 | 119; 201 | 133; 254 |
| same switches, worst | 3,000 | 1,560 | 1,966 |
| worst revocation: other switches; the same | 1,000; 3,000 | 181; 1,576 | 226; 2,118 |
| any change, worst (a bully's own) | 10,000 | 5,435 | 5,620 |
| bullies' subnet moves saved | | 50 | 47 |
| 429s to others; reloads; deaths | none | 0; 0; 0 | 0; 0; 0 |

In both, the worst change before the bullies began took about a second. I did not look for the cause.

## Refusing a flood quickly

`OverloadTest` sends 20,000 changes a second with the operator's token, and wants a 429 within 1 s at p99. On 8 cores it took 3.7 and 2.8 s.
The record showed that 96% of the refusals came from the log's own queue, which gives up after 2 s. Admission let 8,000 changes into it
at each controller, so the unfair queue did the waiting. Every change was also parsed first, so the HTTP threads fell seconds behind.

| one run each, on 8 cores of a busy machine | 429 at p99, s: slow logical; slow chassis |
| --- | --- |
| as first built | 3.7; 2.8 |
| 1,000 unsaved; operators refused unparsed once their queue is 500 ms old, or while the HTTP threads stay behind | 1.2; 0.9, and a change took over 10 s |
| 500 unsaved; 250 ms; a switch's load kept without a list of changes; takeovers that read no table | 0.54; 0.49, and the worst change took 6 s |

A flood is now refused as it arrives, and what is in the queue stays there, so a burst that the log can take is still served. At 15,000
changes a second a healthy controller has up to 1,400 unsaved, so the 500 grows to an eighth of a second's drain.
"Behind" first meant 100 ms late for 100 ms. One stall of half a second beside the bullies then gave the usual load 127 refusals.
It now means 1,500 late changes in a row, which takes a flood or a pause of two seconds.
The test passes with both changes. With the load generator in a cold process of its own, refusals still took up to 2.4 s in the first seconds, and 1.8 s at p99 overall.

## An election is no flood

Three tests went with the old design: an election, a cold shard, and layers that keep up with a delay must refuse no ordinary load.
`OrdinaryLoadTest` brings them back, and the first failed. A stalled log makes a queue old, just as a flood does. With 2,100 changes a second
at one controller, the model refused 355 of an operator's changes in a stall of 0.6 s, and 2,035 in one of 1.4 s. Tenants' tokens lost 25 and 148.

Now, if the log has saved nothing for 250 ms, a queue's age counts for nothing until 2 s after the stall. That holds only while at most
3,000 changes wait. Without that limit, a flood during an election built so long a queue that some of its refusals took over a second.
The two full-size runs above had the rule but not yet the limit.

## What I got wrong

- **One measure of use for all changes.** The usual load's widest tenant causes more work than any bully, in small changes. So its subnet
  moves came last in the queue for large changes, and took 9 s at the median and 20 s at worst, with 11 refusals. Large changes are now
  ordered by large work alone. Those moves were false alarms too, and a closer look now counts what refers to the subnet.
- **A tenant stopped "filling" a switch once its own part was written.** In the model, 80 tenants that timed out together came back
  together, and a bystander waited 4.7 s. They now wait until the switch has room, and return one by one.
- **That this would be half the code.** Pricing went, but three controllers that share switches need more than a queue. Admission and its
  two remaining estimates are 1,600 lines, from 1,970. The estimates are 450 of those, and old logs need them.

## What is not covered

- A first burst of changes that are each too small to be suspected is in the log before its cost is known.
- Operators are one caller at the door, so one operator's flood gets the others refused too.
- Work of up to 100 rules for a switch is not tracked by switch.
- A port that joins a large group is counted as its switch's first member.
- A wide change that has waited 2.5 s keeps later ones off its switches only at its own controller.
