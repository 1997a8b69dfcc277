# The runs of 0.8.0

They follow [the usual method](../docs/performance.md#method). Each section ran on a fresh 32-core virtual machine of its own, with the builds in turn, so **compare figures only within a section.**
0.7.0 is `c56abb2f`. The checker passed unless a row says otherwise. A cell with three figures has the three runs, in order.
*Waited* is the seconds waited for the host, by all cores together. A run that waited over 50 mostly times the host.

## Calm, the floor, and a controller of each layer killed

`./tern bench --duration 15s`, then the same with `--scenario kill`, with seeds 8501 to 8503. The floor ran after each pair of 0.8.0's runs, as `tools/compare` runs it, for 15 s.

| | 0.7.0 | `77cd3532` | Of the medians | The floor |
| --- | --- | --- | --- | --- |
| Waited | 8, 1, 2 | 1, 2, 1 | | 0, 1, 0 |
| Install p50, ms | 4.45, 3.88, 3.97 | 3.73, 3.79, 3.88 | 0.95 | 1.31, 1.35, 1.39 |
| Install p99, ms | 13.1, 11.0, 11.8 | 10.8, 10.7, 11.7 | 0.91 | 6.7, 7.3, 6.6 |
| Acknowledgement p50, ms | 5.06, 4.54, 4.62 | 5.10, 5.32, 5.44 | **1.15** | |
| Acknowledgement p99, ms | 12.0, 10.7, 10.9 | 11.2, 11.5, 11.7 | **1.06** | |
| From the install until a waiting client hears: p50, ms | 6.23, 5.58, 5.78 | 3.86, 4.06, 4.13 | 0.70 | |
| The same: p99 | 14.5, 12.2, 13.6 | 10.1, 10.9, 7.6 | 0.75 | |
| Controllers' cores | 10.56, 10.22, 10.28 | 8.95, 9.21, 9.24 | 0.90 | 3.84, 3.79, 3.87 |
| The median run's: input; logical; chassis | 3.83; 1.14; 5.31 | 3.40; 0.90; 4.91 | | 1.10; 0.29; 2.46 |
| Controllers' GB | 5.82, 6.29, 6.21 | 4.89, 4.91, 4.92 | 0.79 | |
| Million rules on the switches | 5.92, 5.93, 5.92 | 4.94, 4.95, 4.94 | 0.83 | |
| `kill`: waited | 1, 1, 1 | 1, 0, 1 | | |
| `kill`: p99, ms | 84, 78, 79 | 60, 58, 53 | 0.73 | |
| `kill`: the slowest change, ms | 209, 179, 198 | 131, 137, 139 | 0.69 | |

No change got a 429.

## Outages

`./tern bench --scenario backlog --hold 1s --duration 20s --warm-up 5s`, then `--scenario pair --targets logical-shard-0,chassis-shard-0 --hold 12s --duration 20s`, with seeds 8601 to 8603. The first turn of each build met a crowded host.

| | 0.7.0 | `415e990b` | Of the medians | Of the two quiet pairs |
| --- | --- | --- | --- | --- |
| `backlog`: waited | **860**, 1, 0 | **546**, 1, 0 | | |
| The first install, s | 15.34, 7.64, 7.16 | 9.29, 6.73, 5.66 | 0.88 | 0.88, 0.79 |
| The last of the backlog, s | 33.03, 12.00, 10.92 | 16.97, 8.45, 8.15 | 0.70 | 0.70, 0.75 |
| The slowest from its first sending, s | | 15.0, 9.6, 9.2 | | |
| 429s | 314,775, 32,797, 31,062 | 24,253, 0, 0 | | |
| The slowest 429, s | 4.5, 4.2, 4.3 | 5.0 | | |
| Changes that the checker found late | **22,538, 144, 53** | **2,269**, 0, 0 | | |
| `pair`: waited | **895**, 1, 1 | **270**, 1, 1 | | |
| The slowest change, s | 7.92, 3.59, 3.91 | 2.23, 2.22, 2.14 | 0.57 | 0.62, 0.55 |

**The checker failed** all three backlogs of 0.7.0, and the first of 0.8.0. The other two kept the bound with under a second to spare. No `pair` had a 429.

## 20,000 a second, and a backlog of 120,000

0.8.0 is `abd05e3d`, with seeds 8801 to 8803. For want of time 0.7.0 ran once in each table, and the third warm run was left out.

| `./tern bench --rate 20000 --duration 60s` | Waited | Install p50; p99, ms | Slowest from when due; from its first sending, s | 429s | Slowest 429, s | GB |
| --- | --- | --- | --- | --- | --- | --- |
| `--warm-up 0s`, the machine's first run | **485** | **no result** | | | | |
| The same | 7 | 95; 3,146 | 9.0; 3.8 | 69,943 | 1.13 | 9.2 |
| The same | 2 | **no result** | | | | |
| The usual warm-up | 4 | 108; 800 | 3.9; 2.2 | 312 | 0.76 | 9.7 |
| The same | 8 | 82; 175 | 0.35; no more | 0 | | 9.2 |
| The same with 0.7.0, seed 8803 | 4 | 116; 1,419 | 5.4; no more | 147 | 0.71 | 13.6 |

The two with no result were stopped while they were being checked, after 220 and 128 s. The run that finished took 145. The first met a crowded host, and may well have been late.

| `--scenario backlog --hold 6s --peak 20000 --duration 26s --warm-up 3s` | 0.7.0, seed 8802 | `abd05e3d` | Of the median |
| --- | --- | --- | --- |
| Waited | 1 | 1, 1, 1 | |
| The first install, s | 8.54 | 5.57, 5.33, 5.40 | 0.63 |
| All of them, s | 22.58 | 13.56, 13.94, 14.56 | 0.62 |
| 429s | 171,929 | 0 | |
| Changes that the checker found late | **8,358** | 0 | |

The checker passed all three of 0.8.0. **The benchmark still failed each,** with `BOUND BROKEN`, since it counts the whole wait from the controllers' start.

## What broadcast costs those that use none

`./tern bench --duration 15s`, with seeds 8701 to 8703, on the commit that brought [floods](floods.md) and on its parent. The switches held as many rules in both.

| | `58ddf66d` | `17d7a30d` | Of the medians |
| --- | --- | --- | --- |
| Waited | 7, 2, 1 | 1, 1, 1 | |
| Controllers' cores | 9.75, 9.26, 9.24 | 9.08, 9.32, 9.09 | 0.98 |
| Install p50, ms | 4.22, 4.03, 3.80 | 3.85, 3.98, 3.66 | 0.96 |
| Install p99, ms | 18.3, 11.4, 11.1 | 11.1, 11.4, 10.4 | 0.98 |

No cost shows. The worst pair is 0.6% dearer, where 3% is allowed.

## The first version, and other loads

`./tern bench --duration 15s`, with seeds 8101 to 8103.

| | `b8df270` | `e1bf37e4` |
| --- | --- | --- |
| Waited | **68**, 3, 1 | 23, **51**, 0 |
| Install p50, ms | 19.2, 5.2, 8.2 | 5.1, 3.9, 3.6 |
| Install p99, ms | 74, 27, 42 | 14.4, 11.2, 11.5 |
| Acknowledgement p99, ms | 12.7, 6.5, 6.7 | 14.2, 11.4, 11.9 |
| Controllers' cores | 11.45, 12.08, 11.18 | 9.76, 9.26, 8.92 |
| Controllers' GB | 10.9, 10.8, 10.7 | 4.9, 4.9, 5.0 |

The first version acknowledges sooner. Each plain run of `e1bf37e4` was followed by others with its seed, **one run of each**. The ratio is to that plain run.

| Option | Waited | Install p50; p99, ms | Cores: input; logical; chassis | For a change, ms of a core | Ratio | GB |
| --- | --- | --- | --- | --- | --- | --- |
| `--guests`, at 2,519 a second | 10 | 5.0; 19.1 | 3.77; 1.05; 5.48 | 4.09 | 0.85 | 5.3 |
| `--dual-stack` | 2 | 4.1; 13.4 | 3.48; 0.98; 5.17 | 4.77 | 0.99 | 5.1 |
| `--wait` | **375** | 10.1; 65 | 4.12; 1.00; 5.21 | 5.12 | 1.12 | 5.0 |
| `--followers 4000` | 1 | 3.9; 14.7 | 4.13; 0.89; 4.77 | 4.86 | 1.06 | 5.2 |
| `--tls` | 1 | 3.8; 11.1 | 3.54; 0.98; 4.94 | 4.68 | 1.06 | 5.0 |

With guests a migration is two changes, so the same work takes 1.06 times the cores. Followers had their events after a p50 of 47 ms and a p99 of 71.
The benchmark has no load with balancers. On the cluster of `tern up`, `tools/time-balancers members 1000` installed a member's change in 10.1 ms (p99 15.1), and a port's in 6.3 (9.5).

**The run with `--guests` failed the checker,** with 22 switches that "go past the last group recorded". So did three more of `e1bf37e4` and three of 0.7.0, with seed 8101 at scales 1, 0.1 and 0.02: 19 to 58 switches each.
The cluster went on ending migrations after the benchmark had stopped its record. `56700674` makes the load wait for those.
One full-size run with that mend (`17d7a30d`, seed 8703, 4 s waited) had **no result** when it was stopped after 95 s, where one had taken 62. Its new wait asks about each of the 4,000 switches in turn, which may be why.

## The highest rate

`./tern bench --rate R --warm-up 14s --duration 10s`, once for each rate, with seeds 8411 to 8432. The rate rose after a p99 under 100 ms, and fell otherwise.

| | Changes a second | Waited | Install p50; p99, ms | GB |
| --- | --- | --- | --- | --- |
| 0.7.0 | 8,000 | **801** | 12,700; 19,800, **over the bound** | 9.0 |
| | 7,100 | **453** | 1,060; 4,830 | 8.0 |
| | 6,200 | 4 | 19; 56 | 6.8 |
| | 7,700 | 1 | 21; 52 | 7.4 |
| | 9,200 | 0 | 25; 65 | 8.0 |
| | **10,700** | 0 | 33; 82 | 8.7 |
| `caec0022` | 15,000 | **332** | 5,410; 14,200, **over the bound** | 9.5 |
| | 13,500 | **100** | 194; 413 | 8.6 |
| | 12,000 | 0 | 31; 72 | 6.5 |
| | 14,500 | 3 | 51; 117 | 7.3 |
| | **13,000** | 2 | 39; 92 | 6.7 |
| | 15,500 | 0 | 55; 123 | 7.8 |

The two runs over the bound count from when a change was due. The checker passed them, though the first then ran into its limit of 100 s.
0.7.0 met no limit on the quiet host, and 0.8.0's lies between 13,000 and 14,500. So the ratio is **under 1.36**, where 1.5 was wanted. [The earlier 2.0](input-rate.md#the-highest-rate) came from 0.7.0's busy host.

## All chassis controllers restart beside the giant

`./tern bench --scenario giant --giant-steps kill --targets chassis:all --hold 1s --duration 25s`, with seeds 8201 to 8203. 0.7.0 ran only the first. Times include the second of the outage.

| | 0.7.0 | `e1bf37e4` |
| --- | --- | --- |
| Waited | 5 | 1, 8, 29 |
| The giant's slowest change is on its switches, s | 45.0 | 7.6, 7.5, 7.6 |
| Its median wait for `installed`, which gives up at 10 s | 10.0 | 9.7, 8.8, 10.0 |
| Other tenants' slowest change, s | 43.8 | 4.4, 4.5, 4.8 |
| 429s; changes not saved | 246,733; 4,650 | none |
| Changes that the checker found late | **9,893** | **112, 20, 163** |

**Every run failed the checker.** In 0.8.0 the late ones are the giant's waits, which [last until its tables are read](bugs/giant-tables-take-long-to-read.md).

## The race with OVN on one machine

Tern was `e1bf37e4`. OVN 26.03.1 and Open vSwitch 3.7.1 were Debian unstable's packages, in `tools/debian-root`, with `--prefix /usr`. That OVN has other table numbers, so `Ovn.OUTPUT_TABLES` was set to 44 and 65.
Each of 20 hypervisors had a core, and the controllers shared the other twelve with the client. The seeds were 8301 to 8303, and [the plans](../tools/race/README.md#run-it) had `--monitor-all` with:

- `--leader-only --loads 500:25 200:15 500:8 1000:8 2000:8 4000:8 8000:8`. Tern waited 31, **54** and 3 s, and OVN 3, 3 and 18.
- `--death --loads 200:10 50:10`. Tern waited 0, 1 and **302** s, and OVN 0.

Times are p50 / p99 in ms, and a dash is over 3 s. The first row of each plan is its warm-up.

| Changes a second | Tern: reachable | OVN: reachable | Tern: up | OVN: up |
| --- | --- | --- | --- | --- |
| 500 | 9.8 / 212; 10 / 309; 10 / 175 | 56 / 143; 56 / 158; 106 / 285 | 17 / 453; 18 / 485; 17 / 420 | 79 / 185; 77 / 179; 150 / 371 |
| 200 | 6.5 / 14; 7.4 / 13; 6.8 / 14 | 23 / 88; 24 / 78; 27 / 115 | 11 / 21; 12 / 21; 11 / 21 | 32 / 108; 33 / 88; 36 / 121 |
| 500 | 7.0 / 14; 8.9 / 21; 7.3 / 14 | 52 / 125; 56 / 127; 64 / 248 | 13 / 22; 16 / 31; 13 / 24 | 75 / 157; 79 / 155; 89 / 332 |
| 1,000 | 8.4 / 45; 8.5 / 26; 8.1 / 28 | 173 / 355; 152 / 343; 177 / 339 | 16 / 113; 16 / 59; 15 / 53 | 235 / 439; 210 / 446; 246 / 395 |
| 2,000 | 16 / 48; 16 / 58; 13 / 40 | 367 / 613; 325 / 631; 423 / 669 | 30 / 78; 29 / 105; 23 / 67 | 494 / 747; 443 / 731; 566 / 881 |
| 4,000 | 39 / 287; 72 / 356; 30 / 157 | 595 / 917; 605 / 963; 613 / 1,087 | 86 / 350; 164 / 547; 52 / 215 | 789 / 1,141; 785 / 1,107; 768 / 1,340 |
| 8,000 | **2,581 / -; 2,923 / -; 1,987 / -** | 841 / 1,525; 917 / 1,659; 1,054 / 2,749 | **2,949 / -; - / -; 2,336 / -** | 1,063 / 1,551; 1,002 / 2,640; 1,150 / 2,698 |
| 200, second plan | 14 / 56; 16 / 173; 516 / 1,202 | 21 / 62; 23 / 106; 21 / 71 | 22 / 99; 27 / 284; 1,356 / 2,353 | 28 / 85; 30 / 116; 29 / 86 |
| 50, and the leader dies: the slowest | 95; 113; 394 | 781; 1,081; 620 | 114; 155; 670 | 786; 1,100; 630 |

| At 200 a second | Tern | OVN |
| --- | --- | --- |
| A hypervisor: % of a core | 9.6, 10.3, 10.2 | 60, 61, 66 |
| A hypervisor: MiB | 111, 112, 111 | 64, 64, 64 |
| The controllers: cores | 2.4, 2.6, 2.6 | 2.3, 2.3, 2.5 |
| The controllers: MiB | 2,639, 2,671, 2,812 | 361, 351, 363 |

**A twofold lead in every time and rate was missed.** Once warm, and up to 4,000 a second, Tern leads at least 2.9 times in each median of the runs. But:

- The highest rate with a p99 under 1 s until reachable is 4,000 for both, by the medians. Until up, it is 4,000 against 2,000. No rate between 4,000 and 8,000 ran.
- While its code is cold, Tern's p99 is the worse one.
- At 8,000 OVN is quicker, and Tern's client sent 53,000 to 70,000 requests again.

After that step, the table check found **7, 1 and 0 wrong ports** under Tern, and none under OVN. Every other step's tables were right. The check reads a table once its watched rules have rested for 1 s, so Tern may have been catching up.
Three more runs were made to find out, at `caec0022` (`--loads 1000:12 4000:8 8000:8`, seeds 8311 to 8313, 3 s waited at most), with a second reading of any wrong table after 12 s. None had a wrong port, so **those eight are unexplained.**
Their p50 at 8,000 was 1.4 to 1.8 s. Of 47,000 to 53,000 retries, over 99% followed a 409 for a full subnet: the client's new ports overtake its deletions, and it then tries each every 20 ms. OVN's client keeps the order, in one transaction.

## Not run again

`--scenario flood`, `--scenario inputs`, a small cluster's memory, a start beside other work, and the race with traffic. The manual gives their earlier runs.
