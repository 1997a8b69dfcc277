# On a quick machine, the test of overload caused none

Status: fixed

**Found by** CI.

**How it showed.** `OverloadTest` failed for getting no refusal. The slowed layer had kept up with 20,000 changes a second, and all were saved and installed in time.

**Cause.** The test took a tenth of the time on all cores to be too little. On a quick, idle machine it is enough.

| Way | Result |
| --- | --- |
| Twice the rate | Refusals had a p99 of 4 s, perhaps from [the onset](slowdown-onset-is-refused-late.md). The generator's speed bounds it |
| **A second run with each slowed node on one core** | In use. It had a p99 of 820 and 839 ms, but is another fixed factor |
| A narrow line to the layer | Not tried. It delays heartbeats too, which is another fault |
| Slow the layer until it is seen to fall behind | Reverted twice, and kept as `experiments/admission/exact-throttle.patch`. The rest of this page is about it |

**The design.** The layer still begins by running 10 ms in every 100. Every 4 s the test counts the changes that were installed. If they are half of the load or more, it halves the layer's time, and the 12 s start again.
The first form judged each second, and slowed by up to three. A slowed layer installs in steps, so that form overshot, to a tenth of the load. At 2,000 a second it failed both cases, one of them by the checker.

**Why it always overloads.** The fault ends only after 12 s in which under half of the load was installed. Each new start halves the layer's time, and with no time nothing is installed.
In those 12 s over 120,000 changes are due that are not installed, and admission may hold only a few seconds of work. A Tern that is three times quicker costs two more steps at most.
The two signals probably take some tens of microseconds, which leaves about seven steps. The test goes by what is installed, since what is saved lags behind a slowdown.

**Why it is as strict.** The rate, the heaps, the checker, the 1,000 refusals and the second at p99 are unchanged, and the p99 still covers the whole run with its onset. The layer never gets more time than it did, nor for a shorter while.
Where it installs under half, the fault was meant to be the old one. The second run is gone, so a first run without refusals now fails.

**Runs.** All were on 16 cores that other work also filled. None was on a quiet machine. A lower rate stands for a quicker Tern.

| Form; rate | Layer | Steps | 429s | Their p99; worst | |
| --- | --- | --- | --- | --- | --- |
| first; 20,000 | logical | 0 | 440,305 | 705; 4,260 ms | passed |
| first; 20,000 | chassis | 0 | 478,595 | 668; 4,172 ms | passed |
| first; 20,000 | logical | 0 | 590,557 | 1,021; 4,764 ms | **failed**, with a load average of up to 87. The other case was cut short |
| final; 1,500 | logical | 3 | 26,746 | 420; 723 ms | passed |
| final; 1,500 | chassis | 2 | 17,990 | 450; 1,375 ms | passed |

**Why it was reverted at first.** On 32 cores at 20,000 a second, its `chassis:all` broke the 10 s in three runs of three, before any halving. The old form passed each time, in turn with it.

| Form | Other work | Layer | Saved | 429s' p99, ms | Past 10 s from the accepted sending |
| --- | --- | --- | --- | --- | --- |
| throttle | much | chassis | 75,459 | not kept | 24 |
| throttle | some | logical; chassis | 160,542; 145,386 | 515; 511 | 0; 3,853 |
| `slow` | some | logical; chassis | 322,596; 245,248 | 633; 584 | 0; 0 |
| throttle | little | logical; chassis | 145,530; 101,921 | 506; 833 | 0; 7,898 |
| `slow` | none | logical; chassis | 324,338; 325,484 | 651; 653 | 0; 0 |

So the guess that both are one fault was wrong: under `slow` the cluster saves two to three times as much. `slow` starts a shell in each round, while the layer is awake, which probably gives it far more than a tenth of the time. That was not measured.
Under an exact tenth, the cold chassis layer installed 2 to 7% of the load in the first 8 s. That is [the open bug of a sudden slowdown](sudden-slowdown-passes-the-bound.md), which the released test never reached.

**Why it was reverted again.** [The new admission](../admission-by-progress.md) took it up after passes on 16 busy cores. In the next full run its `chassis:all` had 5,554 changes past 10 s, and one more run passed narrowly.
The cold layer installed 0 to 10% of the load for 8 s, so that bug is still open, and the patch is its test with real processes.

**Other tests.** Those that expect a 429 or slow a node were searched for the same assumption, and none was changed.
The audit's `overload` checks each 429 that comes, and needs none: `write_over_limit` gets its own by holding requests open. `ObservationTest` pauses the layer. `BenchTest`'s stutter is one of fixed times.
`BenchTest`'s toggling bully must save fewer changes than a bystander that pauses for 50 ms. That does rest on speed, but on busy cores it saved 2 against 60.

**Test.** `OverloadTest`.
