# What a change costs the input layer

## Problem

Three input controllers alone should save twice the changes a second of 0.7.0, and at best 100,000. Each applies every change on one thread, which fills first.

**That was missed: they save 1.25 to 1.4 times as many.** One thread does not get there with these rules, [helper threads](#a-second-attempt) gain nothing, and [lanes](#lanes) were not finished.

## Measuring

`./tern bench --scenario inputs` runs three input controllers with no layer below, and keeps 3,600 of the usual changes under way. `--release FOLDER` runs another release's under the same client.
A small main class records every 250 ms that all switches keep up, or no number would ever be free again. No switch runs, so there is no checker. Every answer must be a 200, and each controller must show the last changes.

`experiments/input-rate/` has the rest:

| | |
| --- | --- |
| `threads.py` | That scenario, with the CPU time of each kind of thread |
| `run replay` | The state machine and the history alone, on a log of the usual load. It prints hashes of the records, the history and the kept answers |
| `run turns` | Several builds in one process, in turns of 20,000 changes. On a shared machine one build took 11 to 18 µs within minutes, so only these ratios mean much |
| `run shapes` | Other kinds of tenant |

## The stages

These are µs for each change, of all three controllers together, at the limit. The limits on paper are estimates.

| Stage | On paper | 0.7.0 | Now | Its busiest thread now |
| --- | --- | --- | --- | --- |
| Applying | 15: about 5,000 instructions and 100 overlapped misses in each replica | 86 to 109 | 62 to 65 | **95%** |
| HTTP and JSON | 20, nearly all of it a read and a write in the kernel | 74 to 89 | 60 to 63 | 25% |
| The Raft loop | 1: copying 100 bytes | 19 to 25 | 9 | 16% |
| Collectors | 3 | 11 to 13 | 8 to 10 | |
| The audit trail | 3: compressing | 5 to 12 | 4 to 6 | 8% |
| Admission and installs | 1 | 6 to 8 | 4 | 7% |
| Receipts | 1 | 5 to 7 | 4 | 6% |
| Writing the log | 1 | 3 to 4 | 2.5 | 4% |
| **All, with compilers** | 45 | 229 to 294 | 166 to 178 | |
| **Changes a second** | 200,000 | 24,300; 33,100; 33,400 | 43,300; 43,000; 44,700 | |

The two took turns on an idle 32-core virtual machine, which waited a second at most for its host, for 8 s after 17 s of warming up. "Now" is the work below with G1 and a fixed heap, so a part of the gain is [the collector's](heaps.md).

With the default heap and the new admission, at `ad54a55b`, they took turns again on 12 cores of a shared machine, client included (`--logical 1 --chassis 1 --warm-up 15s --duration 8s`). Nothing was turned away.

| | Changes a second | µs of CPU for each | Of that, applying |
| --- | --- | --- | --- |
| 0.7.0 | 33,700; 36,300; 36,400 | 222; 210; 210 | 79; 75; 77 |
| Now | 51,200; 50,800; 49,700 | 143; 150; 146 | 48; 49; 49 |

The apply thread was 83 to 85% busy there, against 0.7.0's 90 to 96%, so more cores may give a little more. The scenario's main class raises no thread's priority, in either release.

At 2,000 a second a change costs eight times as much, since entries hold two changes and every thread wakes to cold caches. Before this work, on four cores and under a profiler, applying took 307 µs, the Raft loop 286, the log's two syncs 276 and HTTP 193.
Only the first was worked on, and that rate was not timed again. Resting longer between entries [costs latency](cheap-groups.md), and one sync in place of two [assumes something of the file system](rate.md#tried-and-left).

## Each change alone

Each row adds to those above it. The hashes were equal in every run.

| Change | State machine, in turns | Garbage, KB |
| --- | --- | --- |
| Before | 1 | 9.0 |
| `ArrayBuf` in place of Netty's general buffers | 0.98 | 9.1 |
| Loops over the kinds that a change has, and not all ten; one indirect call for a field, and not two; a map's first entry inline | 0.91 | 7.9 |
| Looking ahead over 8 commands, and not 32 | 0.95 of the row above | |
| The history is written as each change is saved (`SavedForm`), and not after the entry; resting seats are not looked up; smaller things. With all above | **0.81** | 7.5 |
| A quick test for a port that has moved, before its two forms are compared | no gain, and left out | |

Two changes are outside the state machine, and were timed only together. A member with 64 commands under way sends the next ones once a millisecond, and the answers of an entry with 128 commands are handed out by the Raft loop, not the apply thread.
That loop fell from 19 to 25 µs a change to 9, although it got the answers to do. Neither starts in calm.

## Other tenants

`run shapes`: µs for a change, the best of ten rounds on one tenant, so with warm caches. The builds ran one after the other on a busy machine, which makes a fifth noise.

| | Create or delete a port | Move one | Edit a group or the members |
| --- | --- | --- | --- |
| 100 ports | 6.2 → 5.1 | 10.2 → 8.3 | 5.5 → 4.6 |
| with Neutron's names, ids and labels | 6.6 → 6.7 | 11.2 → 10.6 | 5.4 → 5.1 |
| 100,000 ports on 1,000 switches | 9.5 → 7.3 | 16.8 → 11.8 | 7.8 → 5.3 |
| a balancer of 4, whose member moves | 5.7 → 5.7 | 24 → 18 | 18 → 12 |
| **a balancer of 64** | 6.1 → 5.1 | **119 → 82** | **133 → 72** |

Balancers were the worst gap. Two searches took the square of the members, and each save encoded the balancer four times only to compare it. What is left grows with the members: the balancer is taken out of every index and put in again.

In turns with the build from before, `--guests` went from 26.7 to 19.9 µs, and from 17 to 9 KB of garbage. `--dual-stack` went from 19.8 to 15.0, and the plain load from 16.4 to 13.4.
The three ran side by side on other cores. With guests, a floating IP makes each tenant keep an index of references. That log never ends a migration, which a cluster would.

## What did not help

| | |
| --- | --- |
| The JVM's default inlining, with wider type profiles | 44,800 to 49,200 a second, against 43,000 to 44,700. But the compilers were still taking 2.5 times as much after 20 s, and [a cold start](cold-start.md#the-compiler) matters more |
| Wider type profiles and deeper inlining alone | 43,500 to 45,700 |
| No looking ahead | 1.14 times the time |
| Fetching 256 bytes of each of a tenant's arrays, or 12 KB, and not 4 | 1.08 and 1.01 times |
| The parallel collector; a young generation of 16 MB | 1.03 and 1.14 times, in one run each |

A second thread for views, answers and the history was not built. They are 15% of the profile, less the hand-over. It would need the names that a resource had at its change, and the room for answers before they are written.
With the default inlining as well, that would come to about 1.7 times.

## A second attempt

At `8e6c6517` with reverts and the trims below, on an idle 32-core virtual machine, in turns (`threads.py --logical 1 --chassis 1 --warm-up 16s`, 8 s each).
The apply thread was 89 to 100% busy in every run, and nothing was turned away. So neither admission nor the client is the limit.

| | Changes a second | Applying, µs in each replica | Collectors, µs in all | GB |
| --- | --- | --- | --- | --- |
| 0.7.0 | 35,600; 34,800; 31,900 | 27; 28; 30 | 10 to 12 | 4.7 to 5.6 |
| **Default settings** | **45,400; 30,800\*; 43,400** | 20; 28\*; 21 | 8 to 11 | 3.8 to 4.2 |
| Up to 768 MB of young generation | 45,900; 46,200; 35,000\* | 20; 20; 26\* | 3 to 8 | 5.3 |
| That, and the JVM's default inlining | 51,000; 48,300\*; 48,700 | 19; 19\*; 19 | 4 | 5.4 |

\* The machine waited 60 s for its host in that pair of runs, or 20 s for the third row. Elsewhere it waited 13 s at most.

The medians give **1.25 times**. Keeping [past states](revert.md) costs 7.5 µs of the 173, on a thread of its own. It writes as soon as 4,096 resources wait, so that collections copy fewer of them; that was not timed alone.
The options stay as they are: a third more memory buys 2%, and the inlining's 7% costs [every restart](cold-start.md#the-compiler).

**The same code takes 9.5 µs on a quiet machine, and 18 on a full one,** with the same log and build. In three real controllers it takes 16 to 21, and its profile has the same shape as alone.
So the neighbours on the cores and in the last cache probably decide more than any method does. These machines show no hardware counters that could confirm it.

Without looking ahead and decoding, a port takes 5.0 µs to delete, 7.3 to create and 10.4 to move. The 2% of changes that make or delete a tenant take a fifth of the time.

| The state machine alone, in turns, with equal hashes | Its time |
| --- | --- |
| **Kept:** one search for each count that changes, no object between an answer and its bytes, no streams in a small tenant's deletion | 0.96 and 0.98, in two pairs |
| Those, and each field's getter joined into one method handle (`joined-getters.patch`) | 1.00 of the time before both. The compiler did not inline the step, so the call stayed indirect |
| Another thread decodes and hashes the commands (`helper-thread.patch`) | 1.01. It takes 4% off the thread, which then has to fetch the results from the other core |
| That thread also fetches what they will touch (`FETCHES` in the patch, which is unsafe) | 1.05 |
| Looking ahead over 24 commands | 1.09 |
| Non-temporal, further or no prefetching for allocation; full object headers | 1.00; 1.05; 1.00; 1.03, where two equal processes differed by 1.06 |

The others are one run each. Two more designs were only worked out from the profile, and **not built**:

- **A thread that finishes changes** could take views, kept answers, the history and the net effect: 17% of the apply thread. The room for answers would lag behind the changes that it must judge. It would give 1.5 times.
- **Lanes with exactly the serial results.** A change's revision and keys count all earlier changes, and its seats all those on its switch. So lanes would guess these, and a serial pass would check the guesses and write what tenants share.
  That pass is a third of the work. New and deleted tenants, and a tenant's second change in a wave, stay serial too, which makes about 57%. Four lanes then gain 1.4 times at best, and each refusal spoils the rest of its wave.

So only striped numbers, as below, leave nothing serial.

## The highest rate

The whole cluster, with 4,000 switches on one idle 32-core machine: `./tern bench --rate R --warm-up 14s --duration 10s`, with a new seed each time. The two took turns, each rate ran once, and the checker always passed.

| | Changes a second | Install p50; p99, ms | Cores: input, logical, chassis; switches | Waited for the host, s |
| --- | --- | --- | --- | --- |
| 0.7.0 | 6,000 | 21; 65 | 4.9, 1.6, 7.7; 7.7 | 16 |
| | 7,000 | 18; 46 | 4.9, 1.5, 8.4; 8.4 | 2 |
| | 7,500 | 18; 49 | 4.9, 1.5, 8.5; 8.7 | 3 |
| | 8,000 | 92; 252 | 5.3, 1.7, 6.2; 5.7 | **95** |
| | 8,500 | 51; 144 | 5.0, 1.7, 7.1; 6.9 | 36 |
| `8e6c6517` | 9,000 | 22; 60 | 4.5, 1.2, 8.3; 9.0 | 10 |
| | 10,500 | 27; 70 | 4.8, 1.3, 8.3; 8.9 | 4 |
| | 12,000 | 45; 113 | 5.0, 1.4, 7.5; 8.0 | 19 |
| `c7385a2f` | 12,750 | 36; 87 | 5.1, 1.4, 8.0; 8.6 | 6 |
| | 15,000 | 44; 90 | 5.5, 1.4, 8.0; 8.6 | 2 |

`c7385a2f` and 0.7.0's 7,500 and 8,500 ran on a second machine, and their waits include a calm run each. There the highest rates under 100 ms are **15,000 and 7,500.**
Neither is a limit: no higher rate than 15,000 was tried, and both of 0.7.0's failures came on a busier host. The ratio is at least 1.5 unless 0.7.0 holds 10,000 on a quiet one, which was not run.
The chassis layer and the switches take most cores at these rates.

## Calm, at `c7385a2f`

The second machine also ran `./tern bench --duration 8s` in turns, with seeds 61 to 63. The checker always passed.

| | 0.7.0 | `c7385a2f` | Of the medians |
| --- | --- | --- | --- |
| Controllers' cores | 10.4, 10.6, 10.0 | 9.3, 9.2, 8.9 | **0.88** |
| The input layer's | 3.9, 4.0, 3.8 | 3.5, 3.4, 3.3 | 0.87 |
| Install p50, ms | 4.1, 4.1, 3.7 | 3.9, 3.7, 3.5 | 0.90 |
| Install p99, ms | 12.0, 11.3, 10.8 | 10.9, 11.3, 9.9 | 0.97 |
| Acknowledgement p50, ms | 4.7, 4.8, 4.3 | 5.4, 5.1, 5.0 | 1.08 |
| Acknowledgement p99, ms | 11.7, 10.7, 10.4 | 12.2, 12.3, 11.0 | **1.14** |

The [shorter rest between consultations](receipts.md#what-they-cost) was meant to bring that last figure from 1.17 to under 1, and did not. What else sets it is unknown.

## Lanes

`experiments/input-rate/lanes.patch`, on `c56abb2f`, deals tenants to eight whole state machines, and joins their results in the log's order. Its own lighter client measured these, on another host:

| | Changes a second |
| --- | --- |
| The machine alone, on 8 cores: no lanes; 4 threads; 6 | 55,000 to 70,000; 178,000 to 199,000; 216,000 to 248,000 |
| Three input controllers with G1: no lanes | 49,000 |
| 8 threads | 95,000 and 107,000, on 20 cores |

So lanes are the one known way to 100,000. They are not in the product:

- A change costs a replica 32 to 36 µs, against 20, and a whole cold cluster on one machine was slower with them.
- Keys, seats and revisions must be striped, which is a new stored format.
- The patch gives wrong answers for whatever spans tenants: outside addresses, chosen interface ids, an operator's idempotency keys, budgets and changes of several tenants. Those need barriers, which are most of the work, as are snapshots.

## Wrong guesses

- That cache misses were most of the cost. A state of 1,200 ports took as long as one of 60,000, with nearly the same profile. A change runs through a great deal of code once, and no method has 5%.
- That Netty's buffers cost the 7% that the profile gave them. They stood where the processor waited for other things.
- That the history was slow to write. It was written after the whole entry, when megabytes of garbage had pushed the changes out of the cache.
