# Toward 20,000 changes a second, from a cold start

## Problem

With 4,000 simulated switches on 32 virtual cores, of which the controllers have 19, a fresh cluster should take 20,000 changes a second after 10 s, with no 429 and a p99 under 150 ms.
After a total restart, the first change should be installed in 4 s, and a [backlog of 120,000](backlogs.md) in 10.

**None of those is met.** The backlog went from 16.7 and 25.5 s to 9.4 and 19.0. The rate shows no clear gain.

Cluster figures are single runs of `experiments/backlog/timeline.py`. "Waited" is the seconds that the virtual cores waited for their host. Above about 50 it outweighs most options.
"Alone" is the state machine on 400,000 changes (`experiments/state/Apply.java`), in CPU time, with the variants side by side on a busy machine.

## Collectors, once more

`experiments/backlog/variant` makes these from `bec8d6d2`. Those with a cache have JDK 25's whole AOT cache, with the profiles of 10 s of load, and huge pages.

| | backlog: first; all, s | rate: 429s; p99 of its ninth second, s | pauses: p50; worst, ms | rate: GB | waited |
| --- | --- | --- | --- | --- | --- |
| ZGC | 16.7; 25.5 | 108,500; 15.6 | 0.3; 28 | 14 | 45 |
| ZGC, aiming at 2 GB | 15.3; 28.0 | 50,000; 7.4 | 0.3; 27 | 21 | 40 |
| G1, cache | 11.4; 22.2 | 16; 0.39 | 28; 185 | 26 | 27 |
| generational Shenandoah, cache | 13.1; 25.2 | 28,500; 8.1 | 0.5; 23 | 24 | 150 |
| Shenandoah, cache | 14.5; 24.6 | 13,400; 9.2 | 0.8; 39 | 19 | 96 |
| that, with very little inlining | 13.0; 23.6 | 14,400; 6.7 | 0.7; 36 | 19 | 91 |

Profiles do not lessen the compiler's work: it took 8 to 10 cores with them too. G1 came nearest to the rate, but its usual pause is twice the calm p99. ZGC stays.

## What was changed

| Change | By itself |
| --- | --- |
| **A flood waits at the door** (`Doorstep`), unparsed, until the log is ready and the chassis layer has loaded | Chassis controllers were ready after 7.6 s, and the backlog took 9.4 and 19.0 s (waited 30). Waiting only for the log: 14.3, then 14.3 and 29.5 (waited 199). Before, they were ready after 14 to 17 s |
| **Less inlining**: 6, 80 and 700 in place of [9, 150 and 1000](cold-start.md#the-compiler) | Alone: compiling 9.5 → 6.6 s, and a warm change 19.6 → 20.7 µs. Two small clusters side by side: 119 → 82 s of compiling |
| **Huge pages for the heap**, by `MADV_COLLAPSE`, since ZGC's shared memory gets none by default | Alone: 23.2 and 23.8 → 21.8 and 21.7 µs. It costs about a CPU second for each GB of growth |
| Huge pages for compiled code | Alone: 21.8 → 20.4 µs. Both kinds together, in calm: 9.15 → 8.80 cores, p50 4.0 → 3.7 ms, p99 12.6 → 11.3, and 6.2 → 6.9 GB |
| Up to 1 GB more heap in a rush | Not timed alone. With huge pages and the next row, collectors took about 1.2 cores at the rate, where they took 2.7, and memory was 20 GB, where it was 14 |
| A logical history keeps its records in a few arrays | Its collector took 2.2 CPU s in 15 s, and 4.4 before, in separate runs at 4,000 a second |
| The room for a flood no longer goes by the calm before it | In admission's model, with layers that answer after 400 ms, the first 4 s save 53,000 changes, where they saved 9,400 |
| A busy member sends its commands once a millisecond | Not timed alone. Sending was a quarter of the Raft loop's time at 8,000 a second |
| The heap's aim follows the mean time of a collection, and not the last | Not timed. On separate machines, heaps gave memory back and took it again within seconds |

In these runs the heap was moved to huge pages from the first second. **That is not in the product,** and is kept as `experiments/backlog/collapsed-heap.patch`.
`MADV_COLLAPSE` overrides the host's `shmem_enabled`, which was `never` on these machines, and that choice is the operator's. The JVM's own option obeys it, and stays.
Also, on separate machines that thread took up to 0.65 cores after a power loss, and a snapshot loaded in 4 to 5 s, against 2.6 on other machines before.
The region's second set of runs had it too.

The clusters with less inlining also ran with fewer loop optimizations. Those saved another 7% of compiling, and were left out, because few people run the compiler so.

## The budget that is left

| The backlog's stage | ends at, s | the hardware allows, s (computed) | in the way |
| --- | --- | --- | --- |
| JVMs start | 2 | 0.1 | loading classes; 5.5 cores of compilers |
| inputs load and replay | 5 | 0.5 | cold code |
| the lower layers load | 7.6 | 1 | a shard compiles a snapshot for each feed, on one thread |
| switches are dialled and read | 12 | 1 | one that missed a change is [read first](write-first.md). In another run that was two thirds of them. Admission waits meanwhile |
| 120,000 are saved and written | 19 | 4.6, warm | the apply thread, 80% busy at 25,000 a second |

At the rate, a cold cluster saves 4,000 to 6,000 a second for 3 s, while compilers take 6 to 7 cores and the generator 6. It then reaches 22,000 to 25,000, which clears that deficit too slowly.
The three runs had 220,000, 108,000 and 27,000 429s, and waited 527, 163 and 105 s. The first had the old inlining, and the last only four compiler threads. So they rank the host, and not the options.

**The apply thread is the limit.** It runs 75% of the time, and waits for a core for most of the rest: 31 µs a change, against 20 alone. Its profile and its 10 KB of garbage are flat.
Only [rules on rows](state-as-bytes.md#not-done) would halve that. On separate machines it shows as a follower that falls behind for a second, and takes its own queue for an overload.

## Tried, and left

| | |
| --- | --- |
| One sync for each append (`one-sync.patch`) | An append's median fell from 130, 136 and 138 µs to 108, 94 and 111 (`Appends`). A calm cluster had a p50 of 3.80 ms with it and the old inlining, and 3.73 without. A slower disk would gain more, but it assumes something of the file system |
| No uncommon traps | Alone: a fifth less compiling, and 28 µs a change |
| Prefetching further for allocation; inlining the commonest receiver | Alone: 2%, which is noise |
| Ending the flood's head start as soon as the layers lag | The room fell so suddenly that a modest payer was refused. It now only stops growing |

Growing the heap ahead on a thread of its own was not built.

## Wrong guesses

- That the chassis layer stalled only because changes were saved while it loaded. The few that were in flight at the kill seem to be enough.
- That saving during that load at least overlapped the work. It made the load three times as long.
