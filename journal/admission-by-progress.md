# Admission by measured progress

## Problem

`Deadlines` had 27 constants, and `Shedding` guessed from timers whether it saw a stall or an overload. A slowdown under a light flood passes for a stall, so [thousands of changes are told to stay, and are refused at 3 to 4.1 s](bugs/slowdown-onset-is-refused-late.md).

On fresh, crowded machines at 20,000 a second, changes spent 0.3 to 18 s being refused and retried, and about 1 s from the accepted sending to the install. There were 70,000 to 630,000 429s.
After a restart of all controllers at 2,000 a second, the 2,600 changes of the outage were saved only between 7 and 19 s, beside 100,000 to 160,000 429s, with the apply thread a quarter busy.

## The design

[The architecture](../docs/architecture.md#queues) has the paragraph. These are the jobs:

| Class | Job |
| --- | --- |
| `ClusterBacklog` | the room in the log and below it, from what gets through |
| `Lines` | whose turn it is |
| `QueueSpeed` | how many may wait |
| `WaitingRoom` | the verdict, by a timer on the change's own connection thread, from figures that the turn-giving thread leaves |
| `FirstSendings` | a retry's age. Controllers tell each other through the log, in five or six bytes for each first refusal |
| `Payers` | what each tenant has cost |

`Shedding`, `LateReading` and `RetryPlaces` are gone, and `Deadlines` has 13 constants. **The package is no shorter,** and the paragraph leaves out details:

- The log has a limit of its own: 128 changes, and what it saves in 125 ms. From rest, a cluster is lent one change for each switch, up to 4,096, and four times that after an outage.
- A usual load is 2,500 a second, or 1.5 for each of those switches. A stall of the log also excuses twice what the controller has just carried.
- Once the oldest work below is 150 ms old, only the speed since it was saved counts.
- Refusals take the 2.5 s back to 1.2 s. A queue that has stood for 4 s may be only 1 s long.
- Deferred changes, wide tenants, the bulk lane and revocations keep their rules.

## What each step gained

Rows that name the model are exact, and ran once. `experiments/admission/Figures.java` prints them.

| Step | Measured by | Before | After |
| --- | --- | --- | --- |
| 1.2 s below for a heavy load, and those that stay go first | model: slowest accepted at 1.5 and 3 times 8,000 a second | 4.0; 3.9 s | 2.0; 2.0 s |
| the same, with the log as the limit | | 3.9; 2.4 s | 2.4; 1.8 s |
| only the speed since the oldest work was saved | model: 20,000 a second slow to 2,000; to 1,000 | 7.2; 14.4 s | 3.7; 6.9 s |
| 150 ms for that instead of 250, and no 2.5 s after a heavy load | the second of those | 6.9 s | under 6 s |
| first sendings go through the log | model: a cold start at 10,000 a second, with clients that try any controller | 7.2 s | 3.9 s |
| only the last second's refusals count as waiting | model: 15,000 connections, once the cluster has come to speed | refusals never end | none |
| no refusal before parsing | a quarter-size restart on eight cores | all 10,918 429s were of that kind | that kind is gone |

At a capacity of 2,000 a second the slowest accepted change still takes 3.4 to 3.8 s, since so light a load may fill the layers for 2.5 s.

## At full size

Each row is one run on a fresh 32-core virtual machine, with G1 and the layers loading side by side. No older build ran beside them. The last column is how long the virtual cores waited for their host.

| Run | Result | Waited |
| --- | --- | --- |
| `--rate 20000 --duration 30s --warm-up 0s` | The checker passed. Slowest from the first sending 5.7 s, and from the schedule 39 s. 216,832 429s, and 65 changes not saved | 158 s |
| `--scenario flood --rate 12000 --peak 72000 --hold 10s --duration 16s` | 26,201 saved a second, with no 429. Slowest accepted 1.6 s. Calm after 7 s, of which the generator's own backlog took five | 12 s |
| `--scenario backlog --hold 6s --peak 20000 --duration 24s` | No 429, and all installed after 18.5 s. **The checker failed,** for 147 changes | 11 s |
| on the final code: `--rate 20000 --duration 60s --warm-up 0s` | The checker passed, and all were saved. Slowest from the first sending 5.0 s, from the accepted one 2.6 s, and from the schedule 31 s. 212,517 429s, of which 114,000 came after the tenth second and none after the 35th. The slowest took 1.03 s | 54 s |
| `--scenario overload --rate 30000 --duration 15s --warm-up 5s` | 27,641 saved a second, so hardly an overload. Slowest accepted 2.1 s. Refusals had a p99 of 0.74 s; with the warm-up, 1,062 took over a second, and up to 4.3 s | 7 s |
| `--scenario kill --duration 15s` | No 429, and the checker passed. Slowest 163 ms | 14 s |
| `--scenario backlog --hold 1s --duration 20s` | No 429, and all of the outage's installed after 8.3 s. **The checker failed,** for 75 changes | 10 s |
| the same, with `--set chassis_resyncs=256` | No 429, and 9.7 s. **It failed for 2,** one of which took 10.1 s | 3 s |

Those 147 are as many as were sent with `wait=installed` during the start, and such answers took 8 to 12 s. A table [confirms nothing until it is read](write-first.md), so that is the likely cause. The oldest unwritten work was under 3 s old.

## What failed

- **The first form never ended its refusals.** A generator with a backlog sends a new change for each refusal, so the queue is as long as before, and the refusals count on top. At full size it drew 459,000 429s in a cold start, and saved 11,500 a second of a flood.
- **A stall's excuse of twice the last speed.** On 16 busy cores `OverloadTest` passed, since the cluster had been slow before the fault too. On 32 quiet ones the p99 of refusals was 4.1 s. That excuse is now for the log alone, which did not cure it.
- **One verdict.** The test still failed, in two cases of four. A trace showed that the cold cluster's queue had just become short enough to stay when the layer slowed down. So a flood's seats now go by the speed since the layers fell behind, large changes no longer excuse a flood's limit, and what stays is judged again at 0.7 s. The guess before the trace, a long first step, could not be reproduced in the model.
- **Saving during the lower layers' load,** instead of holding a flood until they have loaded. The large backlog took 22.9 s with 28,281 429s, against 18.5 s with none, in one pair. Before the layers loaded from where the switches stand, the small one's first install came after 15.2 s instead of 9.5.
- **Holding a starting controller's flood for 4 s instead of 2.** One pair ran on hosts too unlike to compare, and the 2 s stayed.
- **Parsing all that lay unread for 2 s after a pause.** Its client has gone elsewhere, and `PausedMemberTest` rightly wants a 503.

## Wrong guesses

- That a change's refusals cost little. They cost the controller little, but each one lets the client start another change's clock.
- That copies are rare. A client that hears nothing for a second asks a second controller, so a cold log spends up to half of its work on copies. They are all in the log at once, so looking one up first would not catch them.

## The first form, in the model

It alternated all turns, let the layers hold 2.5 s at any load, and counted six seconds of refusals as waiting.

`Figures.java` runs `ModelCluster` with three controllers, a loan for 4,000 switches, and uneven operators' changes. The model is exact, so each case ran once. It has no cost for a refusal. A late refusal took over 1 s.

| Changes a second | Late refusals, before | after | Slowest accepted, before | after |
| --- | --- | --- | --- | --- |
| 3,900; the layers slow to 1,000 | 0 | 0 | 4.4 s | 4.7 s |
| the same, reporting each 0.3 s | 4,673 | 0 | 4.9 s | 5.1 s |
| each 0.5 s | 4,570 | 0 | 5.2 s | 5.3 s |
| each second | 4,575 | **1,125** | 5.4 s | 5.5 s |
| 3,900; the layers slow to 400 | 0 | 0 | 10.4 s | **10.9 s** |
| 3,900; the log slows to 400 | 0 | 0 | 8.3 s | 8.8 s |
| 6,000; the layers slow to 4,000 | 2,440 | 0 | 5.8 s | 4.0 s |
| 6,000; the log does | 0 | 0 | 4.2 s | 4.3 s |
| 12,000; the layers do | 0 | 0 | 3.4 s | 3.9 s |
| 12,000; the log does | 0 | 0 | 1.8 s | 2.6 s |
| 2,000; the log stalls for 3 s, then saves 2,600 | none refused | none refused | 4.5 s | 3.0 s |
| twelve slowdowns drawn at random | 13,912, in seven | 588, in one | 3.4 to 6.2 s | 3.6 to 6.3 s |

The last rule, that old work below shortens the wait, was added after seeing those twelve. Without it, three had late refusals. Both versions use all of the capacity, except that the old one lost 4 to 6% in two cases with long steps.
With clients that retry, the slowest change from its first sending fell from 6.7 to 6.2 s, and from 4.2 to 4.0 s.

**So it ends most late refusals, and does not shorten the accepted times.** The aim of 3 s at 1.5 and 3 times the capacity is missed.

### What each of its rules gains

Each was taken out alone, and the 100 cases of `AdmissionTest` and `OrdinaryLoadTest` were run. The first five rows are of a form just before the last.

| Without | Fails |
| --- | --- |
| the excuse for a queue that has yet to move | 8: elections and stalls refuse the usual load |
| refusals that shrink the limit | 7: a sevenfold slowdown takes 17.8 s |
| shrinking by at most half of what drains, and not while changes stay | 2: a light flood is refused late |
| the eighth of what drains that any controller may refill | 1: the controller that refuses most gets no room for seconds, not even for revocations |
| the 0.7 s before the first refusal | 2: a light flood is refused late |
| a long step that doubles the limit counting as no move | 1: slow layers that keep up refuse 291 of the usual load |

### What failed in it

- **Plain credits, and a refusal at 0.7 s for all.** An outage must delay changes. That prototype failed 12 of 73 cases.
- **1.5 s of work below, instead of 2.5.** That is the way to 3 s. But layers that keep up with a delay of 2 s then get 41,000 refusals in 30 s at the usual load. Only probing could tell a delay from a lack of speed.
- **Three turns of four for the oldest.** The slowest retried change fell from 6.4 to 5.6 s, and from 4.9 to 4.1 s. But a modest operator was refused.
- **Letting all use the modest tenants' room while some stay.** When that ended, modest operators had no room for over a second.
- **Repaying the oldest for turns that modest tenants took beyond the limit.** No case needed it.
- **Counting progress by the batch that one round read.** A burst then drained as one lump, which looked like a stall. It is now counted by the change.
- **Mending `Throughput`'s first second,** in which it halves the speed. In an earlier form, the heaviest payer then got 1,400 changes through where its test allows 1,000, mostly before any queue forms. So that test rests on the halving, and it stays.

## Tests that changed

| Test | Change |
| --- | --- |
| `theChangesOfAPauseAreTaken…`, `itTakesThoseThatHaveLongBeenReturning…`, `aControllerThatLongReadsLate…` | They tested `LateReading`. In their place: a controller that reads up to 3 s late takes all that has room; the time unread counts towards a flood's second; a change past its whole wait is refused unparsed; a retry keeps its age |
| `theTimesAddUpToThePromise` | Four sums were of constants that are gone or moved. Two replace them |
| `oneQuickSecondInAFlood…` | It passes 2,000 refusals instead of the flag, and adds the last 4,000 changes one by one. The assertion is the same |
| `soItIsWhenTheInputControllersHardlyRun` | It passes now. `soItIsWhenTheyRunEvenLess` keeps that bug, at 25 changes a second |

## What is left

- A step of a second or more under a usual load cannot be told from a stall until it comes, so some of its refusals are late.
- On 32 cores, `OverloadTest` with [the exact throttle](bugs/overload-test-gets-no-overload.md) broke the 10 s once with the chassis layer slowed. That cold layer writes some hundreds a second, and a trace showed 5,400 let in at the onset: 3,200 before the limit fell, and 2,200 that were in the log by then.
- What has stayed for over 0.7 s when a layer slows down is refused late. [In an overload, nothing stays any more](one-verdict.md).
- When only HTTP is short of cores, nothing is refused before 4.1 s. The connections bound that wait.

## The thresholds, in 0.8.0

A change goes at once while the layers below hold less than they write in 1.2 s, or in 2.5 s under a usual load (2,500 changes a second, more with many switches).
Otherwise it waits, and turns alternate between the lightest tenant and the oldest retry. After 0.4 s it goes first, if all that waits would be in time: installed within a second more than the layers may hold.
**At 0.7 s it gets a 429 if the cluster is overloaded,** whatever it waits for: the load is well above the usual, or what waits and was lately refused would not be in time. Once refusals have begun, a queue that would not be in time is cut at 0.4 s, and so is any while the log defers changes.
A stall is no overload unless the load rises, or is heavy and meets late layers. Nor are the 10 s after a start for which many changes waited, until one has waited in vain.
Any other change stays until 4.1 s, or until its wait and the age of the work below add up to 7 s. `WaitingRoom` gives these verdicts.

Three limits protect small tenants, even while there is room:

- A **large** change reaches over 100 resources, or writes over 100 rules to one switch. It needs a logged budget, and waits for the next if that is spent.
- While [large parts](../docs/architecture.md#shards-and-streams) run over half a second late, tenants that lately changed 2,048 or more distinct rules at once wait.
- A tenant on 256 or more switches may have 800 unwritten rules for each.

A long line behind the third limit is refused quickly. Behind the second, only operators' changes are.

## Budgets, in 0.8.0

Every input controller applies every change. So each knows what every tenant has cost, how fast the layers below drain, and how many rules each switch owes.

The state machine counts large changes against a **budget**, which one input controller keeps logging. While it lasts, a change of any size goes through. Otherwise the change is **deferred**: nothing is
applied, and a later budget gives it a turn, at which the controller that has its client sends it again. Budgets also carry the progress below, for a controller that hears none itself.

Copies of a shared rule do not count towards the 2,048 rules that make a tenant wait for late large parts. A wide tenant's bursts wait before the log, where others can pass.
