# What a flood does to the input controllers

## Problem

Two runs broke the 10 s bound, and the causes were only guessed ([overload.md](overload.md)):

- **A**: `tern bench --rate 10000 --duration 10s` on 10 or 12 cores. Refused changes are retried for 30 s.
- **B**: `tern bench --rate 50000 --retry-for 0 --warm-up 2s --duration 6s`.

Unless said, figures are single runs on 12 cores of a busy machine (load average 40 to 90), which the
generator and 4,000 switches share. Only runs made side by side can be compared closely.

## Where the time went

The client record has every attempt's times, and `experiments/flood/attempts.py` lays them out by second.
Threads' waits come from `/proc/PID/task/*/schedstat`, and CPU from async-profiler.

| place | evidence | |
| --- | --- | --- |
| The generator, between a 429 and the next sending | In A at `885e60b`, 16,406 changes took over 10 s to their acknowledgement. This gap was 15.7 s of it at the median. The attempt that was saved took 0.6 s, and 2.7 s at worst | Nearly all of A's late changes |
| The accept queue | In the first second of A, 429s took 5.8 s at the median and saved attempts up to 11.4 s; a second later, 429s took 38 ms. Netty accepts 16 connections a turn, and the listener shared a loop with thousands of busy ones. An accepting thread brought that median to about 1 s | Late changes at a flood's start |
| The log's queue, at a flood's start | 10,900 changes were admitted in B's first second and took up to 9.3 s. The apply thread ran 14% of the time and waited for a core the rest | The same |
| The log's queue, later | 1 to 2 s. Clients send a copy elsewhere after 1 s, so 25,640 of A's changes were saved twice | Lost throughput |
| Cold JVMs | In B, compiling took 50% of the input controllers' CPU, HTTP 17% and applying 9% | Lost throughput |

Parsing before refusing, which had been a suspect, was 7% of the HTTP threads' time in B once most
refusals came before it. Writing the answers to sockets was 30%.

The generator gives a freed connection to a change that was never sent, so a retry can starve. The checker
counted that wait, though no node had the change. It now leaves out a client's pause after a refusal,
unless some attempt was open or had an unknown outcome. **By the old rule, no change to Tern alone made A
pass**: at `dffb935`, 15,275 changes were late, whose saved attempts took 1.7 s at worst. The generator then
got a fix too (`36a4576`): due retries go first. In one run after that, no acknowledgement was late by the
old rule either. `TernClient` cannot starve a retry: each call
retries on its caller's thread, after `Retry-After`, with no limit on connections.

## Options for the log's queue

| option | result |
| --- | --- |
| 4,096 a node, and refuse all once the oldest has waited 1 s (`885e60b`) | The queue swings between empty and seconds long, and every tenant is refused alike |
| Limit it to 200 ms of the last second's throughput, once a long queue has stood for 1 s | Saved attempts took 0.3 to 0.5 s, and double saves fell to 4,381. But the first second admitted 9 s of work |
| The same, with a burst of only 1,024 and extra room while the log stalls (`923a590`) | It refused 356 changes in a cold start at 2,000 a second (an early form). At ten times the size, a cold start drew 429s, the retries rose to 93,000 a second and filled the network, and the cluster never recovered |
| Take any burst, send the leader half a second's work at a time, and refuse what has waited 2 s unsent. Then limit the queue to 500 ms | In B the slowest saved attempt took 5.8 s, and after the first two seconds 0.3 to 0.9 s at the median. Chosen |

The first three must guess the log's speed before they know it, and a cold start looks just like a flood.
The last needs no guess, because a change that was never sent can still be refused for certain. The 500 ms
is under the 1 s after which clients send a copy. With 200 and 600 ms side by side, A saved 87,754 and
89,723 changes, so a longer queue buys nothing.

The collapse at ten times had a second cause: one group of at most 1,024 changes in flight, at 45 ms a
commit, is 22,700 a second, hardly above the load. Groups now hold 4,096.

## Quick refusals made things worse

With a short queue, A saved 44,221 and 76,747 changes in two runs, against 98,313 before. The long queue had
been holding the generator's connections. Freed, they made 50,000 refused attempts a second instead of 15,000.

| option | result |
| --- | --- |
| Lower the priority of the HTTP and compiler threads (nice 10, set from outside) | Worse: 2,843 late changes in B. The queue moves into the kernel's sockets, where nothing can refuse it |
| Make refusing cheaper | It is already a constant answer, and most of its cost is the kernel's |
| Hold each 429 for 500 ms in a storm | Side by side in A: 98,363 saved against 89,923, with 356,375 refusals against 484,079 |
| Hold it 50 ms for each refusal to one other answer, up to 500 ms | Chosen. The fixed hold began at five to one, and the storm at ten times was 4.4 to one |

The cost: at five times the load a 429 takes 200 ms, and a client with few connections falls behind
instead of being refused.

## Results

An otherwise idle 32-core machine, one run each, all passing the checker. `36a4576` also has other work on
applying, on writing to switches and on the JVM, so the gain is not admission's alone.

| run | commit | measured changes saved | 429s | input controllers' cores |
| --- | --- | --- | --- | --- |
| B on 32 cores | `885e60b` | 16,562 | 277,573 | 12.5 |
| B on 32 cores | `36a4576` | 96,752 | 167,480 | 7.1 |
| B on 12 cores, beside the next | `36a4576` | 25,220 | 239,859 | 4.0 |
| A on 10 cores | `36a4576` | 97,849 of about 100,000 | 316,653 | 2.5 |

In the second row the cluster saved about 13,300 changes a second through the flood; it carries 15,000 without
a refusal. On 10 and 12 cores, 1,424 and 8,964 attempts got a 503. From its due time, a change in A still takes
20 s at the median: the load is twice what those cores carry, and the excess waits in the generator.

## Fairness

Counting a tenant's unanswered changes fails when the switches are the bottleneck, since even the flood is
acknowledged at once. So each second's admissions are divided max-min, and callers under their share may fill
both queues to twice the limit. `AdmissionTest` checks this against a model of the log. In one real run,
the operator sent 40,000 changes a second at scale 0.25 and had 83% refused, while a tenant that sent one change
at a time had 1 of 20 refused. In a flood's first seconds, the log's own bounds refuse anybody. No real run had
several tenants' tokens flooding.

## Two queues that no limit saw

A flood that met a slowed leader on four cores still broke the bound. To look at it, the generator got cores of
its own: `tern up --switches 400` on four cores, `tern load --scale 0.1 --rate 15000 --duration 20s`, and
`tern chaos slow leader --for 12s`. That leaves each cold JVM a third of a core, and the machine was busy
besides. Each figure is one run. The slow leader was [one cause](failing-leaders.md) of three.

**The sockets.** In the flood's first second, attempts were saved after 4 to 7 s at the median and 7 to 15 s at
worst, in four runs, though the log gives a change up after 8 s. Even 429s took 6 s. So requests lay unread in the kernel, and were
then admitted as if fresh.

| option | result |
| --- | --- |
| Probe each HTTP loop's lag | Not built. It says nothing of the accept queue, or of which request waited |
| Ask the kernel when the request's bytes came (`TCP_INFO`), and refuse after 2 s | First-second attempts that were saved took 3.3 to 3.8 s at the median and 3.9 to 5.0 s at worst, in four runs. Chosen. It costs a system call for each request |

A controller that is always over 2 s behind its sockets saves nothing. With 4,000 connections that takes fewer than
about 1,600 refusals a second.

**The backlog's floor.** Other runs had changes acknowledged in 2 s and installed after 24 s. It needed no fault: with the
three chassis controllers pinned to one core, and 10,000 changes a second that were not retried, the layer wrote about
1,300 a second. The floor of 8,000 was then five seconds of work at the median switch, and the switches with the largest
bundles took twice that.

| option | late changes | install p99 / worst, s | measured changes saved |
| --- | --- | --- | --- |
| The floor always applies | 5,636 | 12.3 / 19.1 | 30,844 |
| An eighth of it, from when work has waited 1.5 s until refusals end. Chosen | none | 3.6 / 7.2 | 23,425 |

The shorter queue saves a quarter fewer changes, probably because fewer updates merge. Going by the 90th percentile of
switches was not built: one stalled machine of a tenth of them would stop every tenant. Nor was a lower floor for all
times, which would refuse changes in an ordinary failover.

**Together.** On an otherwise idle machine, with refused changes retried for 30 s, the four-core run passed the checker
twice out of two at `14eb756`. At `1fcf14c` it passed once, and once had 25,325 late changes. On the busy machine every run
failed, with or without the first fix; none was made there with all three. A leader that wakes from a pause now
refuses the stale requests in its sockets, which is probably why `--scenario pause` draws 21 to 184 429s where it drew one at most.

## What I got wrong

- I blamed the slowed leader for the last late changes. Many were in the flood's first second, before the fault began.
- I expected the late changes to be inside Tern. The client record showed that most were not.
- Room for elections was first given for every 50 ms without progress. Gaps between large groups added up,
  and one node of three never limited its queue. The totals hid it; a table by node showed it.
- I tuned the first limit on a starved machine, where early refusal looked free. It was the large cluster,
  short of network and not of CPU, that showed its price.
