# On a quick machine, the test of overload caused none

Status: fixed

**Found by** CI.

**How it showed.** `OverloadTest` failed for getting no refusal. The slowed layer had kept up with 20,000 changes a second, and all were saved and installed in time.

**Cause.** The test took a tenth of the time on all cores to be too little. On a quick, idle machine it is enough.

| Way | Result |
| --- | --- |
| Twice the rate | Refusals had a p99 of 4 s, perhaps from [the onset](slowdown-onset-is-refused-late.md). The generator's speed bounds it |
| A second run with each slowed node on one core | It worked, with a p99 of 820 and 839 ms, but is another fixed factor |
| A narrow line to the layer | Not tried. It delays heartbeats too, which is another fault |
| **Slow the layer until it is seen to fall behind** | Chosen |

**Fix.** The layer still begins by running 10 ms in every 100. Each second the test counts the changes that were installed. If they are over a third of the load, the 10 ms shrink in that ratio, threefold at most.
The 12 s start again after each second in which half of the load was installed.

**Why it always overloads.** The faults end only after 12 s in which under half of the load was installed. Each new start cuts the layer's time by a third or more, and with no time nothing is installed.
In those 12 s over 120,000 changes are due that are not installed, and admission may hold only a few seconds of work. A Tern that is three times quicker costs one more step. The two signals take some tens of microseconds, so the steps end at about a hundredth of the first time.
It goes by what is installed, since what is saved lags behind a slowdown, and would make it overshoot.

**Why it is as strict.** The rate, the heaps, the checker, the 1,000 refusals and the second at p99 are unchanged, and the p99 still covers the whole run with its onset. The layer never gets more time than it did, nor for a shorter while.
Where it installs a third or less, the fault is the old one. The second run is gone, so a first run without refusals now fails.

**Other tests.** All were read, and none was changed.
The audit's `overload` checks each 429 that comes, and needs none: `write_over_limit` gets its own by holding requests open. `ObservationTest` pauses the layer. `BenchTest`'s stutter is one of fixed times.
`BenchTest`'s toggling bully must save fewer changes than a bystander that pauses for 50 ms. That does rest on speed, but on busy cores it saved 2 against 60.

**Test.** `OverloadTest`.
