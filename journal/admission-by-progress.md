# Admission by measured progress

**Not in the product yet.** It is in [experiments/admission](../experiments/admission), as patches. [What is left](#what-is-left) says how to land it.

## Problem

`Deadlines` has 27 constants, and `Shedding` guesses from timers whether it sees a stall or an overload. A slowdown under a light flood passes for a stall, so [thousands of changes are told to stay, and are refused at 3 to 4.1 s](bugs/slowdown-onset-is-refused-late.md).

On fresh, crowded machines at 20,000 a second, changes spent 0.3 to 18 s being refused and retried, and about 1 s from the accepted sending to the install. There were 70,000 to 630,000 429s.
After a restart of all controllers at 2,000 a second, the 2,600 changes of the outage were saved only between 7 and 19 s, beside 100,000 to 160,000 429s, with the apply thread a quarter busy.

## The design

> The layers below may hold what they write in 2.5 s, less one change for each refusal of the last 6 s, down to 1.2 s. Past that, a change waits in its tenant's queue.
> Turns alternate between the tenant that has lately caused the least work and the oldest change, counted from its key's first sending.
> After 0.7 s, or 0.4 s if there are such refusals, it is refused, unless all that waits or was refused would get through in 2 s, or the queue has yet to move and the load is an ordinary one.

Three things make that work.

- **A stall belongs to a change, and not to the controller.** Only those that came before the queue first moved are excused. Every later one is judged by the speed since. No timer says when a stall ends.
- **Refusals are counted, and not remembered as a flag.** They add to what is asked, since they come back, and they shrink the limit. A few of them change little. Before, one made an overload of 6 s.
- **What stays goes first in its line,** and has every other turn. So it is served, and not refused late.

The paragraph leaves out some details:

- The log has a limit of its own: 128 changes, and what it saves in 125 ms. From rest, a cluster is lent one change for each switch, up to 4,096.
- An ordinary load is 2,500 a second at one controller, or 1.5 for each of those switches, or twice what it has just carried.
- The 2 s shrink once the work below is 1.5 s old, or changes have been staying for 4 s.
- Deferred changes, wide tenants, the bulk lane and revocations keep their rules.

`/status` has `admission`, with the limit and its stage. So have `tern_input_admission_limit` and `tern_input_admission_stage`.

`Shedding` is gone, and `Deadlines` has 13 constants. Of the other 14, five were deleted, and nine moved to the class that uses them. **The code is no shorter:** about 90 lines more, with the status.

## Figures, in the model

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

## What each rule gains

Each was taken out alone, and the 100 cases of `AdmissionTest` and `OrdinaryLoadTest` were run. The first five rows are of a form just before the last.

| Without | Fails |
| --- | --- |
| the excuse for a queue that has yet to move | 8: elections and stalls refuse the usual load |
| refusals that shrink the limit | 7: a sevenfold slowdown takes 17.8 s |
| shrinking by at most half of what drains, and not while changes stay | 2: a light flood is refused late |
| the eighth of what drains that any controller may refill | 1: the controller that refuses most gets no room for seconds, not even for revocations |
| the 0.7 s before the first refusal | 2: a light flood is refused late |
| a long step that doubles the limit counting as no move | 1: slow layers that keep up refuse 291 of the usual load |

## What failed

- **Plain credits, and a refusal at 0.7 s for all.** An outage must delay changes. That prototype failed 12 of 73 cases.
- **1.5 s of work below, instead of 2.5.** That is the way to 3 s. But layers that keep up with a delay of 2 s then get 41,000 refusals in 30 s at the usual load. Only probing could tell a delay from a lack of speed.
- **Three turns of four for the oldest.** The slowest retried change fell from 6.4 to 5.6 s, and from 4.9 to 4.1 s. But a modest operator was refused.
- **Letting all use the modest tenants' room while some stay.** When that ended, modest operators had no room for over a second.
- **Repaying the oldest for turns that modest tenants took beyond the limit.** No case needed it.
- **Counting progress by the batch that one round read.** A burst then drained as one lump, which looked like a stall. It is now counted by the change.
- **Mending `Throughput`'s first second,** in which it halves the speed. In an earlier form, the heaviest payer then got 1,400 changes through where its test allows 1,000, mostly before any queue forms. So that test rests on the halving, and it stays.

## Tests

All 100 cases of `AdmissionTest` and `OrdinaryLoadTest` pass, or are known bugs as before. On `acdbd090` with the first two patches, all tests of the input module passed once, as did `BenchTest` and `ObservationTest`. The linters passed a few commits earlier, and `AdmissionTest` again on `96f90598`. **`OverloadTest` and the fault tests have not run, and nothing was timed on a real cluster.** So it is not known whether the backlogs or the cold start gain.

New, and seen to fail on the old code: `soIsALightFlood` and `aChangeThatWasRefusedUnparsedKeepsItsAge`. `theLimitNamesTheSlowStage` is new too.

These changed, and someone else has yet to check them:

| Test | Change |
| --- | --- |
| `theTimesAddUpToThePromise` | Four sums were of constants that are gone or moved. Two replace them: reading and draining fit in the wait, and a verdict and its answer in a second |
| `oneQuickSecondInAFlood…` | It passes 2,000 refusals instead of the flag, and adds the last 4,000 changes one by one. The assertion is the same |
| `soItIsWhenTheInputControllersHardlyRun` | It passes now, and is no longer a known bug. `soItIsWhenTheyRunEvenLess` keeps that bug, at 25 changes a second |

The third patch is a trial, which deletes `LateReading`. It replaces that class's three tests with one that is **not as strict**: nothing is refused unparsed before 2 s. [Earlier trials](bugs/cold-cluster-passes-the-bound.md) of that disagreed.

## What is left

1. `git am -3 experiments/admission/000[12]*.patch`, and delete those files.
2. Have the changed tests checked. Run the whole suite, above all `OverloadTest`, the fault tests and the audit: no covered fault may cause a 429.
3. Time `./tern bench --scenario backlog --hold 1s --duration 25s` and `--rate 20000 --duration 20s --warm-up 0s` on a fresh 32-core virtual machine: without the patches, with two, and with all three. That decides on the third. `LateReading` is the first suspect for the refusals after a restart, since it refuses while there is room.
4. Add a line to the changelog. In `docs/tuning.md`, say "after many refusals" for "during an overload". Bring "What is left" in [the bug's file](bugs/slowdown-onset-is-refused-late.md) up to date. Give the status's field and the two gauges a test on a running cluster.

Not built:

- Refusals still come from the thread that owns admission, so they are late if it is. The connection's own thread could refuse at the verdict.
- Each controller knows only the first sendings that it has seen. A client that goes round three is new three times.
- `/v1/status` and `tern status` do not show the limit. Only each controller's `/status` does.
- A step of a second or more cannot be told from a stall until it comes.
