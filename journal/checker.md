# The checker

## Problem

A minute at full size leaves 2.5 to 5 million bundles and 2 GB or more of logs, and after each bundle a
table must equal a from-scratch compilation. Comparing whole tables is 5M bundles x 840 rules: about
four billion rule comparisons. The check must also split across machines.

## Options

| How to compare | Cost | |
| --- | --- | --- |
| Compile each switch's table for each bundle | 4 billion rules (estimated) | not built |
| Compare each bundle's delta with an expected delta | Small, but merged groups, resyncs and refills each need their own expected delta, which is the chassis controller's logic again | not built |
| Compare sums of rule hashes | One compilation for each touched tenant and group, and one hash for each logged rule | chosen |

A sum is a statement about the whole table, however the switch got there, so the checker knows nothing of
merging, resyncs or takeovers. Its price is the message: it names the switch, log line, group and rule
counts, but not the rule that differs.

The widest tenant changes about 55 times a second and has thousands of rules, so one thread for each
tenant would take longer than all the rest. Its groups are cut into runs of 64, each compiled from a
copy of the tenant's resources. That costs one more compilation in 64.

Measured on one record (144,055 changes, 2.5M bundles, 2.0 GB) with the 32 cores shared and mostly
busy: 34 to 61 s, of which 220 to 275 s of CPU. Compiling and hashing is most of it; reading the logs
hardly shows. At first 18% of samples were on the one replaying thread. Moving parsing and the
comparison of answers off it left 16%, less than I expected: most of it is the state machine itself.

## What it takes on trust

It shares the state machine and the per-resource rule functions with the product. It works out spans,
and which tenant a change touched, by itself, because a mistake there would make `installed` premature
and hide it too.

## Does it have teeth?

`CheckTest` damages faultless evidence in 19 ways. Three mechanisms were also removed from the product,
and the tests with real processes run again:

| removed | result |
| --- | --- |
| the commit point before filling a restarted switch | 49 steps back, such as group 390 to 302 |
| the check in the compare-and-swap | after a 12 s pause: 13 steps back and 329 wrong tables. After 2 s the test failed earlier, on its count of refused bundles |
| the marker's count and digest | both split-group tests failed, on their counters |

## What it found

No broken promise of safety, in any run of the unmodified product.

One stall. Calm runs had a worst answer of about 1,020 ms while installs were quick. I first suspected
the generator, which asks another node after 1 s, and then a lost TCP handshake. A new figure, from the
last switch's log to the answer, showed p99 952 ms and worst 1,028 ms: two chassis replicas that each
drove some switches waited for each other's frontier until a 1 s timer. With the replicas confirming
independently it was 14 ms and 32 ms (at half size, with takeovers provoked).

One broken bound. `OverloadTest` (80 switches, 20,000 changes/s, starved of CPU) saved 208,150 changes that
took over 10 s to install, some 45 s, and refused only 2% with a 429. The chassis controllers computed fast
enough, which is all that the API looks at, but switches went 9 to 42 s between bundles. Two earlier runs
had passed because the log, not the switches, was the bottleneck in them.
[overload.md](overload.md) has the fixes.

## The closing check

At `a8ff79d`, on 32 shared cores. All 34 fault tests passed, six seeds of `MayhemTest` among them: 558,000
bundles and 561,000 changes. `tern bench --scenario random --partitionable --duration 90s` went through eight
faults at full size and passed: 5,753,527 bundles, 204,600 changes, none unsaved, worst install 455 ms. Checking
it took 29 s. A flood of 50,000 changes a second broke the 10 s bound once, by 52 ms.

## What it can judge

In a tenant of over 6,000 resources, a change of ports is compiled from those ports and what they depend on. The sum of such changes must equal a later compile of the whole.
It follows [recoveries](../docs/recovery.md#a-new-history). If the record lacks groups from before one, or the cluster was restored, it says that it cannot judge and exits with 2.

For `bounded-delay`, `tern check --help` has the options that start a change's time again. `--away` excuses a wait only if its tenant is on one of those switches, or left it too late for that to be confirmed. A wait that ran out counts too, with or without switch logs, unless `--max-delay` is longer than the wait
