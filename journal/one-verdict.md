# One verdict for every wait

## Problem

[Admission by progress](admission-by-progress.md) still refused changes after 4.2 s in an overload, and `OverloadTest` came near its limit of 1% for that.
Each fix had added a case for floods. A change could still be told to stay whenever its queue looked short, and deferred changes had no verdict of their own at all.

## The design

Each controller has one figure, `overloaded`: the load is heavy, or what waits and was lately refused would not be in time. While it holds, every wait ends at 0.7 s, whether for room, for the bulk lane or for a budget.
[The architecture](../docs/architecture.md#queues) has the paragraph. Since nothing stays under a heavy load, `QueueSpeed` lost its four special cases for that.

The rows are of the model, which is exact. The first column is the test in `QuickRefusalsTest`.

| Story | Before | After |
| --- | --- | --- |
| a flood queues for the log, and then the layers stop | 4.1 s | under 1 s |
| 6,000 a second against 4,000, and then a tenfold slowdown | 4.1 s | under 1 s |
| a large change in a flood, while another controller writes the budgets | 3.3 s | under 1 s |
| an overload that outlasts a start, once one change has waited in vain | 4.1 s | under 1 s |

## Changes that come back from the log

On 40 switches, 15,000 changes a second fill the switches' accounts once the layers are 0.4 s behind. The log then defers whole batches, after they have waited in line and crossed a busy log. No test of the model had that.
These are twelve such floods of 11 s, with a log of 11,000 or 60,000 a second, and switches that slow down two to fifteen times. Each row includes those above it, unless it failed.

| Design | Refusals over 1 s | The slowest |
| --- | --- | --- |
| at first: the budget's author refuses 0.4 s after the deferral | 128,039 | 4.5 s |
| **failed:** a deferred change is refused at 0.7 s, or at once if it is older | 32,428 | 1.1 s |
| one that is too old for a quick refusal stays, and keeps its room | 10,523 | 4.0 s |
| while the log defers, the line's verdict comes at 0.4 s | 729 | 4.2 s |
| the same, **without** keeping the room | 1,335 | 4.1 s |
| a turn lasts for a trip through the log more | 179 | 2.2 s |

The failed row passed all 126 cases of the model, and then failed `OverloadTest` twice, with a p99 of 1.2 and 1.4 s. Its record showed whole batches refused together, at the age of their neighbours' 200s.
The last row's cause: a turn lapsed after 250 ms, a newcomer took the room, and the change was deferred again until its 4.1 s were up. That fits the thousandth at 4.2 s in real runs, but no trace caught one.

`OverloadTest` then ran three times, on 24 cores of a busy machine. In its six cases, refusals had a p99 of 0.73 to 0.84 s, and the slowest of 611,000 took 1.01 s.

## At full size

Each row is one run on a 32-core virtual machine, and the checker passed in all. Times are in seconds. **Waited** is how long the virtual cores waited for their host.

### Overloads

`tern bench --scenario flood --targets logical:all --rate 1500` gives each logical controller one core and slows it. The fault `slow` alone still let 15,000 a second through with no 429.

| `--peak`, for 12 s, or in every third row 20 | Waited | Sent; saved a second | Slowest accepted | 429s | Slowest 429 | Calm after |
| --- | --- | --- | --- | --- | --- | --- |
| 24,000 | 5 | 40,691; 14,704 | 2.0 | 296,952 | 0.78 | 2 |
| 22,056 | 1 | 38,837; 14,710 | 2.1 | 263,932 | 0.81 | 1 |
| 16,337 | 1 | 21,950; 15,217 | 2.0 | 86,708 | 0.78 | 0 |
| 33,000, with `--logical 2` | 4 | 38,766; 12,335 | 2.0 | 300,491 | 0.90 | 3 |
| 18,502, the same | 1 | 33,429; 12,021 | 1.9 | 239,079 | 0.80 | 1 |
| 13,705, the same | 5 | 24,040; 10,901 | 2.7 | 233,255 | 0.77 | 1 |

What is sent includes retries. The generator makes no new change while a second's are unanswered.
The third run had no 429 in its last 7 s, so that cluster's capacity is at least 16,300, and **a flood gets at most 90% of it.** With two logical controllers, 13,705 is above the capacity, which was not found.
The saved rate swings between 8,000 and 25,000 every two or three seconds. By the traces, admission closes while a long step reports nothing, and the layer then has little to do. That is the price of going by the speed since the oldest work was saved.

### 20,000 a second

| Code | Warm-up; measured | Waited | 429s in all; measured | Measured p99 | Slowest from the first sending | Caught up at second |
| --- | --- | --- | --- | --- | --- | --- |
| before, the machine's first run | 10; 25 | 29 | 111,702; 8,962 | 5.8 | 3.4 | 27 |
| before | 25; 15 | 3 | 5,685; 0 | 0.17 | not kept | 11 |
| after, the machine's first run | 10; 20 | 10 | 138,983; 9,136 | 8.1 | 5.0 | 29 |
| after | 10; 20 | 11 | 75,529; 18 | 0.68 | 1.7 | 12 |
| after, beside eight busy loops | 0; 25 | 4 | 47,597 | 6.4 | 4.7 | not while it lasted |
| `dc46f8e2`, the machine's first run | 0; 60 | 4 | 53,541 | 4.0 | 3.9 | 18 |
| `dc46f8e2` | 10; 25 | 5 | 60,482; 9 | 0.80 | 1.5 | 13 |

**The warm row's misses are the cold start's backlog.** Once that is gone, no run had a 429. Cold code saves 4,000 to 13,000 a second for the first five seconds, so up to 80,000 changes are owed by the tenth.
The cluster then saves 23,000 to 30,000 a second, and needs up to 20 s more. The hosts were fairly quiet, and a machine's first run caught up later than its others.

Two things feed that backlog, and neither was timed alone. The cold controllers give up to 22,000 refusals a second. And copies add a tenth to a quarter to the log's work: in one run, 95% of them were sent within a second, so because a controller had answered nothing for 150 ms.
In a cold start's first four seconds, up to 1,090 refusals took over a second, and up to 1.5 s. In two runs the slowest took 4.1 and 4.2 s. Those were sent in the first second, and what they waited for was not traced.

## What else failed

- **Resubmitting with `AT_ONCE`,** so that a turn binds. That ticket also puts the change down to Tern in the audit trail.
- **A third of the window for each controller, and a reaction after 100 ms,** to let less in at a sudden slowdown. A controller that applies late then took 413 ms, against its test's 100.
- **Forgetting the author's refusals,** since each controller now refuses its own. Refused changes then get turns that nobody uses, and up to 19% fewer were saved.

## Costs

- Under a load well above the usual, a change that waits 0.7 s is refused even if the cluster keeps up. So a wide change whose switches others keep full gets no turn until that load ends.
- A cluster that catches up refuses changes that used to wait a second longer.

## What is left

Admission that closes during a long step costs throughput, and its silence draws copies. Reacting only to a gap that is longer than the recent ones is untried, and must not reopen the door at the onset of a slowdown.

A change that came while there was no overload may stay, and is refused at 4.1 s if the layers then stop. In 60 random floods that slowed to a third or less, that happened in two, both no heavier than the cluster is built for.
A verdict cannot know of a later slowdown, and refusing such changes would cost 429s in covered faults.
