# A modest tenant whose retries were 10 s old lost its turns to younger ones

Status: fixed

**Found by** writing a test for [the cold cluster](cold-cluster-passes-the-bound.md). In the model a change waited 44 s, where serving in order needs 8.

**Cause.** Half of the turns go to the oldest retry. A payer whose oldest was 10 s old counted as a flood, and lost those turns, however little it had asked for. Younger retries then took that half until the backlog was gone.

**Options.** Each row is one run of the model, which is exact: 1,000 changes a second for 40 s, each sent until it is saved. In the cold rows the capacity rises from 110 by 50 each second, to 1,300. In the flood it is 400, and one payer sends 70%.
The cells give the p99 and the slowest in seconds, and how many of the 40,000 took over 10 s. `experiments/admission/who-goes-by-age.patch` has all three.

| After 10 s, these lose their turns by age | All payers, as before | None | Those with over twice the median's work |
| --- | --- | --- | --- |
| Cold, 300 equal payers | 37; 41; 11,820 | 14; 14; 17,780 | 14; 16; 17,713 |
| Cold, uneven payers | 31; 35; 14,083 | 15; 16; 19,692 | 26; 30; 16,851 |
| The same: all but the 19 busiest | 12; 23; 2,351 | 15; 16; 3,550 | 12; 13; 3,256 |
| The flood: the modest payers | 11; 38; 265 | 33; 33; 4,625 | 11; 14; 296 |

**Fix.** The last column. With no limit, a flood takes half of the room from modest payers for good.

**Cost.** Giving up on the late ones let others be in time. So in a backlog that passes 10 s, a fifth to a half more changes now pass it, by less. Where no retry is 10 s old, nothing changes. This was not timed on a cluster.

**Test.** `SlowdownsTest.aModestPayerThatHasFallenTenSecondsBehindAFloodKeepsItsTurns`, with other draws: 40 s without the fix, and 17 with it. Its first bound, 15 s, was a guess from the table.
