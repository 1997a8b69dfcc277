# When the API refuses a change

## Problem

The log can save changes faster than the lower layers compute them. Nothing may be refused after the
commit, so without a check at the API that queue, and every change's delay, grows without bound.
But a dead switch, a dead replica or a controller that is loading must refuse nothing.

## Options

| Refuse when | Result |
| --- | --- |
| `committed - installed` is large | One dead switch holds `installed` back for ever, and stops every tenant. |
| The oldest group that no chassis replica of some shard has computed is older than T | It acts T too late. At five times capacity with T = 2 s, the 2.5 s of changes admitted by then take 12.5 s to clear. One slow change in an idle cluster also refuses everybody. |
| The uncomputed work is more than the last second's throughput, and more than a floor | The queue is about a second long at any capacity. The floor of 8,000 changes rides out four seconds of a total stall at 2,000 a second. |

Only the last was built. The first two were rejected by the arithmetic above.

## Choice

The last, in `SwitchBacklog`. A shard counts by its faster loaded replica, and not at all if it has none,
since a cold replica loads a snapshot and needs no queue. The cost: work is counted in changes and
records, not in rules, so a flood of changes to very wide tenants is refused later than it should be.

## What was measured, and what failed

`ObservationTest` pauses every logical controller, and sees 429s that apply nothing, then recovery.

A comparison under load showed nothing. It was `tern bench --scale 0.1 --rate 8000 --duration 25s
--warm-up 5s --scenario slow --targets logical:all --hold 15s --retry-for 0 --max-delay 120s`, once
each way, on 32 cores with other work running:

| | load average at the start | not saved | acknowledge p99 | install p99 |
| --- | --- | --- | --- | --- |
| default floor | 263 | 0 | 8.0 s | 8.1 s |
| `--set backlog_floor=1000000000` | 137 | 0 | 5.2 s | 5.2 s |

The guess was that logical controllers running a tenth of the time would be the bottleneck. They
were not: nearly all the delay came before the acknowledgement, and the check refused nothing. The
difference between the rows is the machine's load.

## Where an input controller's time goes

Three input controllers alone, with 192 connections putting single ports over 3,000 tenants, took
37 µs of CPU a change on the apply thread and 22 µs on the HTTP threads, on each node (load average
about 90). The state machine was 78% of the apply thread, mostly in hash and tree look-ups. The
history of groups was 3%. So the single apply thread is the limit, near 27,000 changes a second,
and answers are printed on the connection's thread instead of there.

## A short request can be a large change

A tenant's bucket first counted only requests and bytes. Moving a subnet cost 1 unit however many
ports it rewrote, on the apply thread, so one tenant could keep hundreds of such moves in the log
ahead of everyone else. This was found by reading. Charging afterwards was ruled out, because a
whole burst is admitted before the first of it is applied. These changes now pay beforehand, by a
constant-time estimate, from a budget of their own. Operators and port changes skip the estimate.

## Writing to switches can be the bottleneck too

`OverloadTest` (80 switches, small JVMs, 20,000 changes/s, a busy machine) saved 208,150 changes that took
over 10 s to install, some 45 s. The chassis controllers kept up with computing, so only 2% got a 429.
Refusal now also follows each shard's median switch.

Three runs after that, side by side at a load average of about 150, so all starved of CPU. No promise of
safety broke, but none kept the bound:

| run | 429s | saved changes over 10 s | where the time went |
| --- | --- | --- | --- |
| `OverloadTest`, with the failing run's 4,000 connections a node | 52% | 10,710 (the two read: 10 and 12 s) | Up to 5.4 s at p99 before the acknowledgement, the rest after it |
| `OverloadTest` as committed | 67% | 4 (the two read: 18 s) | Acknowledgements took 7.4 s at p99, and 2,639 attempts got a 504 |
| `tern bench --rate 50000 --retry-for 0 --warm-up 2s --duration 6s` | 93% | 1,746 (up to 15 s) | Acknowledgements took 13.9 s at p99 |

The new signal works: with the first row's settings, late changes fell twentyfold. What was left was mostly
the log's queue. It was bounded at 4,096 changes a node, not in time, so on a starved machine it alone was
many seconds long. With more CPU it had been 0.9 s ([workload.md](workload.md)).

So the log now also refuses once its queue is long in time. One run of each at `a8ff79d`, at a load average
of 40 to 75, which flatters the comparison:

| run | 429s | saved changes over 10 s | |
| --- | --- | --- | --- |
| `OverloadTest` | 57% | none | install p99 3.7 s, worst 7.3 s |
| the same `tern bench` | 96% | 1 (10.05 s) | 429s took 44 ms at the median and 621 ms at p99 |

The second still failed the checker, and saved only about 3,300 changes a second. [flood.md](flood.md) finds out why.
