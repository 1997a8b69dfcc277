# The runs behind 0.6.0's figures

0.5.0 (`bbf2fc66`) and 0.6.0 ran in turn, 0.5.0 first, on 32-core AMD EPYC virtual machines, with default settings and 4,000 simulated switches.
Times are install times in ms. "Answer" runs from the last switch's commit until a waiting client hears `installed`. Cores and MB are of all controllers.
"Waited" is how long the virtual cores waited for their host, over all of one release's runs with that seed. The floor was not run.

## At `09d50a6b`, with the heaps on huge pages

`./tern bench --scenario SCENARIO --duration 25s --seed SEED`. Every change was saved, none got a 429, and the checker always passed.

| Scenario | Seed | Release | p50 | p99 | Worst | Answer: p50; p99 | Cores | MB | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 8101 | 0.5.0 | 4.03 | 11.78 | 30.6 | 1.70; 5.69 | 9.29 | 5,880 | 4.5 |
| calm | 8101 | 0.6.0 | 3.58 | 10.31 | 25.5 | 5.05; 12.26 | 8.84 | 7,349 | 9.5 |
| calm | 8102 | 0.5.0 | 3.45 | 9.76 | 21.3 | 1.53; 5.17 | 8.67 | 6,008 | 2.0 |
| calm | 8102 | 0.6.0 | 3.55 | 10.34 | 37.0 | 4.99; 12.23 | 8.85 | 6,933 | 2.8 |
| calm | 8103 | 0.5.0 | 3.38 | 9.90 | 31.7 | 1.54; 4.68 | 8.57 | 6,198 | 1.0 |
| calm | 8103 | 0.6.0 | 3.52 | 9.92 | 30.8 | 5.09; 10.70 | 8.89 | 7,663 | 1.2 |
| kill | 8101 | 0.5.0 | 4.26 | 57.34 | 147.6 | 1.77; 18.30 | 10.42 | 6,381 | 4.5 |
| kill | 8101 | 0.6.0 | 5.62 | 54.18 | 190.3 | 6.82; 39.30 | 11.07 | 6,860 | 9.5 |
| kill | 8102 | 0.5.0 | 4.46 | 55.36 | 177.4 | 1.87; 19.57 | 10.57 | 6,437 | 2.0 |
| kill | 8102 | 0.6.0 | 4.47 | 44.64 | 186.1 | 6.00; 29.62 | 10.49 | 7,517 | 2.8 |
| kill | 8103 | 0.5.0 | 4.40 | 59.74 | 228.9 | 1.87; 22.61 | 10.49 | 6,265 | 1.0 |
| kill | 8103 | 0.6.0 | 4.71 | 66.82 | 199.4 | 6.09; 30.32 | 10.78 | 7,269 | 1.2 |

## At `e8ef0e63`, on another machine

The command and the verdicts are the same. For lack of time, 0.5.0 ran twice in calm and once at the high rate.

| Scenario | Seed | Release | p50 | p99 | Worst | Answer: p50; p99 | Cores | MB | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 8201 | 0.5.0 | 4.79 | 13.88 | 30.5 | 1.77; 6.84 | 9.48 | 5,944 | 37 |
| calm | 8201 | 0.6.0 | 5.53 | 17.50 | 50.3 | 6.74; 17.81 | 9.37 | 6,346 | 204 |
| calm | 8202 | 0.5.0 | 3.40 | 9.74 | 25.0 | 1.54; 5.49 | 8.62 | 6,206 | 0.8 |
| calm | 8202 | 0.6.0 | 3.53 | 10.18 | 30.0 | 4.99; 12.14 | 8.87 | 7,240 | 2.7 |
| calm | 8203 | 0.6.0 | 4.14 | 11.78 | 35.3 | 5.51; 14.06 | 9.42 | 6,667 | 13 |

`./tern bench --rate 20000 --duration 60s --seed SEED` saved every measured change in the three runs that ended.

| Seed | Release | 429s | p50 | p99 | Worst | Answer: p50; p99 | Cores | MB | Waited, s | All that the checker found |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8201 | 0.6.0 | | | | | | | | 204 | no verdict: stopped after 215 s, while checking |
| 8202 | 0.6.0 | 7,822 | 94 | 1,790 | 8,733 | 85; 698 | 15.20 | 22,903 | 2.7 | nothing |
| 8203 | 0.5.0 | 791 | 80 | 1,512 | 5,300 | 17; 145 | 15.49 | 13,445 | 2.5 | `bounded-delay`, 13 times |
| 8203 | 0.6.0 | 788 | 120 | 2,251 | 8,389 | 115; 872 | 15.11 | 22,938 | 13 | `bounded-delay`, once: 10.9 s |

The checker also judges the warm-up and the answers, so it can find a change later than the worst here.
The generator itself sent late, by 1.0 to 1.8 s at the p99, and install times include that.

## What they show

- The answer `installed` is later than 0.5.0's in every pair. The cause was not looked for.
- 0.5.0 was expected to collapse at 20,000 a second, as it had on other machines. On this quiet host it did not, and its p50 and p99 were the lower.

## Earlier, at `80214efe`

0.5.0 (`bbf2fc66`) and 0.6.0 (`80214efe`) ran `./tern bench --duration 30s` in turn, three times each with one seed, and the checker always passed. These are medians, with their range.

| Calm | 0.6.0 | 0.5.0 |
| --- | --- | --- |
| install p50, ms | 3.7 (3.4 to 3.9) | 3.7 (3.5 to 4.1) |
| install p99, ms | 10.3 (10.0 to 11.1) | 10.0 (9.8 to 11.7) |
| cores of all controllers | 8.9 (8.6 to 9.0) | 8.8 (8.7 to 9.3) |
| memory of all controllers, GB | 6.3 (6.3 to 6.6) | 6.1 (6.0 to 6.2) |
