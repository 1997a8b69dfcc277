# The figures of release 0.4.0, on one machine

Every run behind [performance](../docs/performance.md), which has the method. 0.4.0 is `32dfb849`, and 0.3.0 is `2e9f3d6`. One later fix, `ad869e4a`,
changes the hashing of the state machine's tables, and was not timed.

Each section is from one fresh, quiet 32-core virtual machine, in the order of its runs. Times are in ms. Cores are those of the input, logical and
chassis layers. "Stolen" is how many seconds the cores together waited for the host's, set-up and check included.

## What they show

- **The median fell by over a third, and the p99 by a fifth.** Neither range overlaps 0.3.0's. The p99 is 1.5 times the floor's, where 0.3.0's is 1.8 times.
- **CPU did not fall:** 8.6 cores against 8.3, with ranges that overlap. 0.4.0 makes 36,000 groups in a run, against 15,500, and both send 2.3 million bundles.
  So what each group saves seems to be spent on more groups. That is read from the counts, and was not tested.
- **The acknowledgement's p99 hardly moved:** 7.6 against 8.1. That alone is above the floor's whole install.
- **A pause or a cut costs as much as before.** The one cut was worse, 244 against 202. Most of the worst time is before the acknowledgement.
- **The floor was slower here** than the 4.8 of [its own entry](floor.md), as was 0.3.0. Ratios hold only within one machine.

## Calm for 20 s, and kills in 10 s

Every check passed, every change was saved, and none got a 429. The floor ran as:

```sh
experiments/floor/run --warm-up 10 --turn 20 --rounds 1 --seed SEED --try floor:threads=d,sparse=1,replies=500,depth=2,blind=1
```

| | seed | stolen | p50 | p90 | p99 | worst | subnet move, worst | acknowledge p50 / p99 | cores | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 29300 | 11 | 5.10 | 7.90 | 12.23 | 26 | 26.2 | 3.85 / 8.91 | 3.05, 0.82, 5.24 | 6,275 |
| 0.4.0 | 14309 | 1 | 2.72 | 4.89 | 9.30 | 33 | 16.9 | 2.60 / 7.76 | 2.80, 0.68, 4.73 | 6,395 |
| floor | 12430 | | 1.29 | | 6.03 | | | | 1.06, 0.29, 2.42 | |
| 0.4.0, `kill` | 5798 | 4 | 5.66 | 28.2 | 91.7 | 213 | 86.9 | 4.04 / 78.5 | 4.81, 1.72, 5.76 | 6,136 |
| 0.3.0 | 24573 | 4 | 4.58 | 7.00 | 11.54 | 28 | 28.2 | 3.55 / 8.09 | 2.70, 0.78, 4.81 | 6,252 |
| 0.4.0 | 19561 | 3 | 2.91 | 5.26 | 9.34 | 19 | 16.3 | 2.74 / 7.55 | 2.94, 0.75, 4.88 | 6,185 |
| floor | 28305 | | 1.28 | | 6.25 | | | | 1.03, 0.30, 2.37 | |
| 0.4.0, `kill` | 498 | 2 | 5.85 | 33.3 | 91.3 | 183 | 88.1 | 3.78 / 59.7 | 4.85, 1.82, 5.82 | 6,258 |
| 0.3.0 | 25847 | 2 | 4.49 | 6.83 | 10.68 | 19 | 18.5 | 3.46 / 8.12 | 2.66, 0.72, 4.74 | 6,281 |
| 0.4.0 | 8414 | 4 | 2.94 | 5.19 | 9.52 | 23 | 22.1 | 2.77 / 7.59 | 2.95, 0.73, 5.01 | 6,125 |
| floor | 17085 | | 1.44 | | 6.93 | | | | 1.12, 0.30, 2.49 | |
| 0.4.0, `kill` | 8813 | 39 | 7.05 | 35.1 | 76.0 | 210 | 67.6 | 4.03 / 41.2 | 4.80, 1.72, 5.77 | 6,036 |

## Faults and rates

Runs took 12 s, but `overload` 20 s and `restart-all` 10 s. The checker passed in each. Every change was saved, except in `overload`.

| | | seed | stolen | p50 | p99 | worst | acknowledge p99 / worst | cores | MB | 429s | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `pause` | 0.3.0 | 2540 | 28 | 6.32 | 83 | 210 | 76 / 188 | 3.77, 0.83, 5.12 | 5,929 | 62 | |
| `overload` | 0.4.0 | 13823 | 2 | 589 | 2,155 | 3,828 | 1,638 / 3,293 | 6.79, 2.34, 5.64 | 11,824 | 0 | see below |
| 20,000/s | 0.4.0 | 13843 | 2 | 97 | 194 | 419 | 242 / 391 | 6.21, 1.70, 7.74 | 12,102 | 0 | |
| `cut` | 0.3.0 | 23999 | 0 | 5.50 | 84 | 202 | 73 / 193 | 3.42, 0.83, 5.20 | 6,654 | 0 | |
| `pause` | 0.4.0 | 5408 | 1 | 3.15 | 87 | 212 | 64 / 181 | 3.31, 0.72, 4.91 | 6,396 | 4 | |
| `cut` | 0.4.0 | 7131 | 1 | 3.79 | 96 | 244 | 79 / 231 | 3.80, 0.92, 5.56 | 6,314 | 0 | |
| `restart-all` | 0.4.0 | 12012 | 3 | 3.10 | 10.1 | 20 | 8.0 / 18 | 3.13, 0.76, 5.19 | 6,233 | 0 | 7.85 s, no rule written |
| 10,000/s | 0.4.0 | 23586 | 2 | 22.1 | 59 | 107 | 25 / 45 | 4.54, 1.20, 8.84 | 9,698 | 0 | |
| 10,000/s | 0.3.0 | 20950 | 1 | 27.7 | 72 | 108 | 27 / 52 | 4.94, 1.12, 8.91 | 8,717 | 0 | |
| 200/s | 0.4.0 | 30220 | 1 | 3.47 | 11.3 | 26 | 8.1 / 13 | 1.47, 0.34, 1.24 | 5,803 | 0 | |
| `wide` | 0.4.0 | 14103 | 3 | 3.06 | 23.3 | 157 | 8.9 / 27 | 3.13, 0.79, 5.38 | 6,185 | 0 | others' p99 22.3 |
| `stutter` | 0.4.0 | 32248 | 1 | 2.76 | 19.7 | 59 | 7.9 / 17 | 2.74, 0.75, 4.40 | 6,237 | 0 | p90 5.52 |

**`overload`** ran with `--targets leader,logical,chassis`. It saved 19,765 of 20,132 changes a second. From the accepted sending the p99 was 1,944 and the worst 2,726,
and a bystander's revocation took 1,524 at worst. It retries nothing, so 7,356 changes were not saved: 5,934 sendings got a 404, 88 a 503, and 1,681 no answer.
The first 404 was for deleting a port that did not exist; the cause was not sought.

Nothing was refused with 429, so the cluster was not overloaded. This run therefore **does not clear** [the earlier one](true-cost.md#results), in which 4,854 changes took 10 to 10.9 s.

**20,000 a second** also has a worse run. At `bd3ed162`, shortly before, with 8 s of warm-up and 1.3 cores stolen, the median was 6.4 s and the worst 26 s from the first sending,
and 15 changes were never saved. The checker passed, but the benchmark's bound of 10 s was broken. The cause was not traced, and nothing is known to have mended it.

## A real overload

Since the first `overload` refused nothing, it ran once more with `--rate 30000` (seed 29086, 34 s stolen). The checker passed.

| | |
| --- | --- |
| saved | 17,474 of 30,131 a second |
| answers other than 200 | 174,410 of 429; 73,264 of 404; 202 of 503; 5,848 none |
| from the accepted sending: p99; worst | 3,183; 5,325 |
| from when a change was due: p50; p99; worst | 1,191; 8,987; 20,529, while the generator sent changes up to 18,022 late |
| a refusal: p50; p99; worst | 54; 721; 925 |
| the bystanders | a revocation took 1,977 at worst, and they got five 429s |
| cores; MB | 7.51, 2.11, 5.88; 12,359 |

So the bound held at 1.7 times what was saved. One run that passes does not explain the one that failed, and that fault stays open.
