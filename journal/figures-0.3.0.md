# The figures of release 0.3.0, on one machine

Every run behind the figures that 0.3.0 was released with. [Performance](../docs/performance.md) has the method, and the current ones. The checker passed in each, and every change was saved.
Each table is from one fresh machine, in the order of its runs. 0.2.0 is `92b869f`. Times are in ms. Cores are those of the input, logical and
chassis layers. "Stolen" is how many seconds the cores together waited for the host's, set-up and check included.

`f353287` and `0c17c62` have the same code. Two later fixes for switches that answer late, `37db40a` and `0458d00`, were not timed.

## Targets

| | must | aim | measured | |
| --- | --- | --- | --- | --- |
| install p99 | 0.6 of 0.2.0's | 5 ms | 10.9 ms, or 0.74 | **missed** |
| controllers' cores | 0.6 of 0.2.0's | 4 | 8.3, or 0.74 | **missed** |
| install p50 | 0.2.0's plus 1 ms | half of it | 4.6 against 4.0 | must met |
| the same, at 200 a second | 0.2.0's | half of it | 4.8 against 5.1, in one run | must met |
| highest rate with p99 under 100 ms | 15,000/s | 30,000/s | under 10,000/s here | **missed**, though [one run elsewhere](apply-thread.md) held 15,000 |
| memory | 0.2.0's | 4 GB | 6.2 against 6.9 | must met; level in an earlier series |
| p90 in a stutter | 2 times calm | 1.3 times | 1.1 times | aim met |
| worst change: killed; paused; cut off | 250 ms | 150 ms | 237; 230; 323 and 243 | **missed** in one cut of two |

What bounds the misses is read from the tables, and was not tested:

- **p99.** The acknowledgement alone has a p99 of 8.3 ms, against 9.2 in 0.2.0, and the target was 8.8. So the input layer leaves the others no room.
- **Cores.** Groups fell by a third, but bundles did not: both releases send 3 million in a run. The chassis layer still takes 4.9 cores, and the input layer 2.7.
- **Rate.** At 10,000 a second, acknowledgements have a p99 of 54 ms, so most of the wait is below the input layer. At 15,000 nearly all of it is before the acknowledgement.
- **A cut.** The worst acknowledgement took 297 of the 323 ms, so it is the change of leader.

A restart of all controllers became slower: 11.2 s, against 6.7 for 0.2.0 on the same machine, and 9.0 on another. The cause was not sought.

## Calm, 30 s

| | seed | stolen | p50 | p90 | p99 | worst | subnet move, worst | acknowledge p50 / p99 | cores | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 31448 | 6 | 4.31 | | 15.70 | 42 | 22.7 | 2.99 / 9.17 | 3.12, 1.31, 7.00 | 6,291 |
| `0c17c62` | 25597 | 13 | 4.93 | 7.70 | 12.41 | 28 | 24.1 | 3.73 / 9.13 | 2.92, 0.78, 5.05 | 6,266 |
| 0.2.0 | 28260 | 3 | 4.04 | | 14.70 | 50 | 27.1 | 2.83 / 9.34 | 3.02, 1.29, 6.87 | 6,901 |
| `0c17c62` | 3007 | 2 | 4.56 | 6.90 | 10.94 | 21 | 17.5 | 3.52 / 8.06 | 2.71, 0.75, 4.85 | 6,181 |
| 0.2.0 | 22897 | 2 | 4.00 | | 14.09 | 29 | 24.0 | 2.78 / 8.54 | 3.01, 1.29, 6.89 | 6,966 |
| `0c17c62` | 29607 | 1 | 4.38 | 6.73 | 10.73 | 28 | 18.4 | 3.38 / 8.26 | 2.59, 0.69, 4.73 | 6,170 |
| the same, `stutter`, 15 s | 5000 | 1 | 4.80 | 7.79 | 17.22 | 72 | 26.0 | 3.70 / 9.41 | 2.82, 0.78, 4.46 | 6,269 |

## Faults and rates

Runs took 15 s, those at high rates 10 s, and `restart-all` 5 s. This host was slower, above all at first.

| | | seed | stolen | p50 | p99 | worst | acknowledge p99 | cores | MB | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kill` | 0.2.0 | 20299 | 106 | 18.5 | 172 | 235 | 37 | 4.33, 1.80, 7.27 | 6,108 | |
| | `0c17c62` | 7524 | 76 | 15.0 | 140 | 237 | 94 | 5.06, 1.65, 5.83 | 6,045 | |
| 7,500/s | 0.2.0 | 11640 | 49 | 79 | 332 | 478 | 93 | 3.87, 1.30, 8.14 | 9,336 | |
| 15,000/s | `0c17c62` | 8398 | 29 | 835 | 3,992 | 9,634 | 3,631 | 7.07, 1.62, 5.78 | 10,852 | 111,496 429s, for 150,198 changes |
| `pause` | 0.2.0 | 32082 | 9 | 6.2 | 135 | 285 | 151 | 3.40, 1.24, 6.68 | 6,792 | 163 429s |
| | `0c17c62` | 6774 | 25 | 6.6 | 71 | 230 | 57 | 3.66, 0.87, 5.26 | 6,621 | 3 429s |
| 200/s | 0.2.0 | 2594 | 3 | 5.05 | 17.7 | 24 | 11.9 | 1.64, 0.54, 1.69 | 5,710 | |
| | `0c17c62` | 20495 | 1 | 4.75 | 17.0 | 26 | 11.6 | 1.85, 0.48, 1.39 | 5,518 | |
| `wide` | 0.2.0 | 19297 | 2 | 4.26 | 23.8 | 148 | 9.9 | 3.11, 1.32, 7.06 | 6,863 | others' p99 22.7 |
| | `0c17c62` | 12402 | 1 | 4.71 | 22.2 | 132 | 9.6 | 2.90, 0.76, 5.03 | 6,225 | others' p99 21.5 |
| 5,000/s | 0.2.0 | 21649 | 13 | 23 | 73 | 109 | 22 | 3.77, 1.29, 9.45 | 8,125 | |
| 10,000/s | `0c17c62` | 30285 | 2 | 70 | 282 | 408 | 54 | 5.91, 1.29, 8.09 | 9,643 | |
| `cut` | 0.2.0 | 8850 | 5 | 10.5 | 224 | 407 | 170 | 3.62, 1.27, 7.68 | 6,746 | 72 429s |
| | `0c17c62` | 22239 | 2 | 6.8 | 88 | 323 | 130 | 3.96, 0.93, 5.92 | 6,574 | |
| `restart-all` | 0.2.0 | 25291 | 1 | 5.9 | 24.8 | 45 | 12.9 | 3.54, 1.29, 7.36 | 6,625 | 6.65 s, no rule written |
| | `0c17c62` | 3109 | 2 | 6.0 | 18.3 | 33 | 14.5 | 3.81, 0.96, 5.53 | 6,366 | 11.18 s, no rule written |

The two releases never ran at the same high rate, so these runs do not show by how much the highest rate rose.

## Other scenarios, on `f353287`

| | seed | stolen | p50 | p99 | worst | MB | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cut`, 15 s | 9732 | 55 | 7.7 | 100 | 243 | 5,654 | |
| `cold`, 15 s | 7033 | 29 | 6.1 | 78 | 139 | 6,543 | |
| `restart-all`, 5 s | 19699 | 2 | 4.9 | 11.4 | 18 | 6,146 | 8.96 s, no rule written |
| `refill`, 5 s | 10556 | 9 | 4.9 | 14.2 | 25 | 6,228 | 2.65 s, for 3.5 million rules |
| `bully`, 30 s | 6698 | 28 | 19 | 885 | 2,277 | 13,070 | other switches: p99 287, worst 1,202; worst of any change 6,525; worst revocation 275 on other switches and 2,243 on the same |
| `heavy`, 15 s | 3090 | 13 | 6.7 | 466 | 825 | 7,654 | moves 1.01 s, drain 1.58 s, import 2.75 s; worst revocation 309 and 501 |

Other tenants got no 429 in the last two. The worst on other switches beside the bullies is over the 500 ms that is wanted, which [an earlier run](queues.md) had met.

## A longer rest between groups, on `2aca4b7`

Calm runs of 20 s. Those with `--set min_group_interval_us=3500` took 15 s, and in them a wide change does not skip the rest.

| | seed | stolen | p50 | p99 | cores | MB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 27312 | 12 | 4.78 | 17.71 | 3.26, 1.31, 7.03 | 6,275 |
| the default | 5230 | 8 | 5.12 | 12.10 | 3.09, 0.82, 5.10 | 6,143 |
| 3.5 ms | 9284 | 37 | 8.08 | 19.58 | 3.24, 0.76, 5.22 | 6,372 |
| 0.2.0 | 15871 | 11 | 5.16 | 20.53 | 3.20, 1.34, 7.07 | 6,399 |
| the default | 13778 | 3 | 5.03 | 13.14 | 3.06, 0.80, 5.05 | 6,541 |
| 3.5 ms | 5128 | 1 | 7.09 | 15.21 | 2.93, 0.68, 4.91 | 6,081 |
| 0.2.0 | 9050 | 3 | 4.32 | 15.02 | 3.14, 1.30, 6.83 | 6,535 |
| the default | 5751 | 4 | 4.87 | 12.04 | 3.02, 0.77, 4.88 | 6,469 |
| 3.5 ms | 15769 | 1 | 6.31 | 13.99 | 2.57, 0.63, 4.36 | 6,015 |

By the medians, the longer rest saves 0.4 cores, and costs 2 ms at p50 and 3 at p99. So [the default](pace.md) stays.
