# At the onset of a slowdown, refusals took over 4 s

Status: fixed

**Found by** `OverloadTest` in CI, with 4.27 s at p99 against 1 s.

**Cause.** A change that has waited 0.7 s is refused in an overload, and otherwise told to stay for 4.1 s. A slowed layer reports in long steps, which pass for a stall for 2 s.
Meanwhile only a queue of over 5,000 counted as an overload, and the test has 4,998 connections to each controller. So all of them could be told to stay, and the slowed layer could not serve them.

**Fix.** Before the first change is told to stay, the controller counts how many have come since. A stall excuses 1,750 in those 0.7 s, or one for each switch up to 4,096, or what the controller has just been serving in 1.5 s. More is an overload.
The first form also refused a modest tenant in such a stall, which `changesThatWereToldToStay…` caught. So for 2 s a payer's only waiting change still stays.

| In the model, at 21,000 a second | Refused at 4.1 s, before | Slowest refusal, after |
| --- | --- | --- |
| from rest, 2,000 a second in steps of 0.3 s | 8,181 | under 0.8 s |
| the same in steps of 1 s | 8,976 | under 0.8 s |
| from full speed to 6,000 a second, in steps of 0.4 s | 472 | under 0.8 s |

Two more waits of 0.7 s left the p99 little room. In an overload, a change that waits for the bulk lane is now refused after 0.4 s like any other. And the pace of refusals holds none past 0.5 s.

**Later.** [Another admission](../admission-by-progress.md) replaced this rule, under which a slowdown with less load still looked like a stall. With other work on all cores, the generator sent only 1,300 a second to each controller at first, and 898 of 571,028 refusals were that late.

**Cost.** A small cluster that stalls for over 0.7 s, under more than 2,500 changes a second at one controller and over twice what it had been serving, refuses some that used to wait.
Clients that return at once are refused up to 1.4 times as often. That was computed, and the backlogs were not timed again.

**Test.** `QuickRefusalsTest.aFloodIsRefusedQuicklyFromTheOnsetOfASlowdown`. `aStallOnlyDelaysTheUsualLoad` passes before and after.
