# The 10 s bound, measured for 0.5.0

## The last runs

These are all the runs on late code: 4,000 simulated switches, on a machine of 32 cores that ran nothing else. One controller of each layer was hit for 12 s. The checker passed in all 34.
The later sections are older.

### At 2,000 changes a second, and at twice that

`tern bench --scenario FAULT --rate RATE --duration 24s --hold 12s --seed SEED`. Every change was saved, and none got a 429.
The first six rows have [the last fix of admission](bugs/cut-off-shard-gets-all-refused.md), but not the log's second fsync (`692a7d66`). The others are of `64933229`, which has both.

| Changes a second | Fault | Seeds | Slowest change, ms |
| --- | --- | --- | --- |
| 4,000 | `kill` | 211, 217, 223 | 248, 216, 227 |
| 4,000 | `pause` | 212, 218, 224 | 235, 220, 224 |
| 4,000 | `cut` | 213, 219, 225 | 250, 279, 264 |
| 4,000 | `cut-in` | 214, 220, 226 | 257, 265, 327 |
| 4,000 | `cut-out` | 215, 221, 227 | 295, 268, 288 |
| 4,000 | `cut-switches` | 216, 222, 228 | 230, 199, 182 |
| 4,000 | `kill` | 234 | 248 |
| 2,000 | `kill`; `pause`; `cut` | 231; 232; 233 | 275; 202; 233 |

So at 2,000 a second each whole fault ran only once, and no partial cut did.

### Above the capacity

`tern bench --scenario overload --targets leader,logical,chassis --rate 30000 --fault FAULT --seed SEED`. The host was busy with other machines in runs 241 and 242.

| Code | Fault | Seed | Saved a second | Worst, from the accepted sending | 429s | Their p99; worst |
| --- | --- | --- | --- | --- | --- | --- |
| `24d3cad4` | `kill` | 202 | 19,400 | 2.8 s | 474,043 | 0.72; 0.95 s |
| `b91ed028` | `kill` | 242 | 12,000 | 2.0 s | 893,815 | 0.44; 0.68 s |
| `b91ed028` | `kill` | 245 | 17,800 | 2.4 s | 561,067 | 0.73; 0.91 s |
| `24d3cad4` | `pause` | 203 | 20,900 | 3.4 s | 448,879 | 0.72; 4.53 s |
| `b91ed028` | `pause` | 243 | 15,600 | 2.0 s | 839,264 | 0.43; 0.75 s |
| `b91ed028` | `pause` | 246 | 18,900 | 3.4 s | 594,494 | 0.71; 0.85 s |
| `24d3cad4` | `cut` | 201 | 14,700 | 2.1 s | 856,675 | 0.72; 14.4 s |
| `b91ed028` | `cut` | 241 | 6,400 | 2.9 s | 1,443,691 | 0.45; 15.2 s |
| `b91ed028` | `cut` | 244 | 15,900 | 3.1 s | 763,791 | 0.45; 14.5 s |
| `24d3cad4` | `cut-in` | 204 | 17,700 | 2.9 s | 672,379 | 0.72; 0.91 s |
| `24d3cad4` | `cut-out` | 205 | 18,200 | 2.7 s | 629,006 | 0.73; 15.3 s |
| `24d3cad4` | `cut-switches` | 206 | 14,600 | 1.7 s | 927,572 | 0.43; 0.56 s |

Each partial cut ran once. The generator itself fell up to 41 s behind its schedule, so it did not always offer the whole rate.

### Late refusals

Every 429 that took over 4.5 s was traced. There were two kinds, and none took between 4.9 and 13.4 s.

- 3,245 took 13.5 to 15.3 s, in runs 201, 205, 241 and 244. All were asked of the controller that was cut off, within 0.3 s of the cut's start, and arrived within 3 s of its end. No answer can cross a cut.
- 1,334 took 4.5 to 4.8 s, in runs 203, 241 and 244. A queued change is refused once it is older than 4.5 s, so that answer comes a little after the time that the API's page states. This is not mended.

### Impatient clients, on cores of their own

One run at `64933229`, with 8,000 switches and 4,000 changes a second. The cluster had 24 cores, and the clients 8. After 15 s of warming up they gave up after 0.3 s, and retried with the same key on a new connection.
Ten seconds later one controller of each layer was killed. Every change was installed, the slowest in 0.49 s, and 857 tries were given up. The clients lagged by at most 0.08 s, and a patient one waited at most 1.15 s.
So the tester's 30 s did not show, which suggests that [those clients swamped themselves](#impatient-clients). No checker ran.

### A slow gateway

The story of 300 changes of floating IPs, at `64933229`, once at each speed. The 10 to 13.1 s that it took on shared cores did not show.

| The gateway wrote, a second | Worst, from the accepted sending | From the first | 429s |
| --- | --- | --- | --- |
| 21,500 rules, which is less than the guarantee asks | 5.4 s | 11.0 s | 227 |
| 43,400 rules | 4.6 s | 5.5 s | 17 |

### Tests without their fixes

| Taken out | What failed |
| --- | --- |
| Listening after a lapse | Two cases of `OutOfTouchTest`. `oneThatComesBackListensBeforeItAnswers` **passed**, since the reports lay ready when the controller woke. It now has a second round with no report, which fails without the fix. The fourth case is a control |
| Narrowing what a restarted replica lacks | `StrangersSwitchTest` |
| Answering waits beside an absent shard; folding | The first case of `AbsentShardTest`; the second |
| Orphaned switches; the newer tier's age | Their cases of `InstallsTest` and `GroupHistoryTest` |

`AbsentShardTest` exhausts no heap. It measures the folding by a backup's size. To see the heap, 2,000 ports were moved round 40 switches with no chassis controller:

| Heap | Cores | Folded | Not folded |
| --- | --- | --- | --- |
| 64 MB | three, shared | a 503 at move 44 | the connection closed at move 31 |
| 96 MB | three, shared | the connection closed at move 102 | the same at move 61 |
| 192 MB | three, shared | a 503 at move 188, as a member was far slower than the leader | not run |
| 192 MB | 32, beside a checker | 395 moves in the 65 s allowed, and no refusal | not run |

In the last run the live heap was 64, 90 and 97 MB after 100, 200 and 300 moves. With the chassis controller alive it was 61, 85 and 92 MB. So its absence costs about 5 MB, and the rest does not fit in the small heaps either way.
That run stopped short of the 485 moves that first showed [the bug](bugs/absent-shard-fills-heap.md).

## What Open vSwitch writes

One Open vSwitch 3.1 with the user-space datapath and no traffic took 18 changes through Tern. They added or removed 24,000 to 60,000 rules, for security groups or for 4,000 ports.
`ovs-vswitchd` wrote 62,000 to 157,000 rules for each second of its CPU time, and 134,000 at the median. So the guarantee's 25,000 a second needs at most 40% of a core.
The machine was too busy for the times on the clock to mean much. Revalidation under traffic was not measured.

## Faults at twice the load

4,000 simulated switches and 4,000 changes a second, on a free machine of 32 cores. One controller of each layer was hit for 12 s. Every change was saved, and the checker passed each time.
The first column is of `0c051ba7`, and the others of `70550a8d`. Each cell is one run's slowest change, from when it was due.

| `--scenario` | seed 21 | seed 22 | seed 23 |
| --- | --- | --- | --- |
| `kill` | 203 ms | 291 ms | 235 ms |
| `pause` | 228 ms | 395 ms | 243 ms |
| `cut` | 266 ms | 336 ms | 279 ms |
| `cut-in`; `cut-out`; `cut-switches` | 270 ms | 412 ms | 195 ms |

Only the pauses drew 429s: 35, 129 and 107. They [came from the controller that woke](bugs/woken-controller-says-overloaded.md).

After that fix, at `d8bfb5af`, ten runs of 20 s drew no 429. Every change was saved, and the checker passed. `cut-switches` was not run again.

| `--scenario` | Seeds | Slowest change, ms |
| --- | --- | --- |
| `kill` | 63, 69, 75 | 257, 221, 274 |
| `pause` | 64, 70; and 44, for 30 s at `a7c314e6` | 240, 230; 249 |
| `cut` | 65, 71, 76 | 263, 258, 289 |
| `cut-in`; `cut-out` | 66; 72 | 298; 282 |

## A minute of overload

`--scenario overload --targets leader,logical,chassis`. The checker passed each time.

| Code | Offered a second | Seed | Saved a second | Worst, from the accepted sending | 429s | Their p99; worst |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 20,000 | 11 | 19,400 | 3.6 s | 14,533 | 0.69; 3.0 s |
| `0c051ba7` | 20,000 | 11 | 19,900 | 1.4 s | 0 | |
| `0c051ba7` | 30,000 | 12 | 22,300 | 6.0 s | 352,785 | 0.56; 4.0 s |
| `0c051ba7` | 30,000 | 13 | 17,500 | 4.4 s | 570,186 | 0.43; 0.76 s |
| 0.4.0 | 30,000 | 14 | 13,400 | 6.9 s | 785,981 | 0.67; 4.7 s |
| `70550a8d` | 30,000 | 14 | 18,000 | 5.6 s | 568,040 | 0.60; 4.6 s |
| `a7c314e6` | 30,000 | 43 | 20,400 | under 10 s | 433,253 | 0.64; 0.86 s |

The host was busier in 0.4.0's second run, so it shows no gain. One refusal or more passed the stated 4.5 s by 0.1 s. In each run at 30,000, about 6,200 sendings got no answer. In the last, all were to the killed leader: its 5,500 open connections, and 741 tries while it was down.

On five starved cores, the tester's story with 2,500 clients took 8.7, 8.9 and 11.2 s before [the fix](bugs/overload-with-three-kills.md), and 7.8, 7.8 and 7.4 s after it.
It saved 14,000 to 32,000 changes before and 10,000 to 13,000 after, on a machine that was about twice as busy by then.

### With pauses and cuts

The same with `--fault`, at 30,000 a second. Clients leave a silent node for another, and take a 429 as final.

| `--fault` | Seed | Worst, from the accepted sending | 429s at p99 | The checker |
| --- | --- | --- | --- | --- |
| `pause` | 61 | 2.4 s | 0.44 s | passed |
| `pause` | 67 | 3.4 s | 0.72 s | passed |
| `pause` | 73 | 6.7 s | 0.74 s | **failed**, 6 times |
| `cut` | 62 | 2.0 s | 0.65 s | **failed**, 19 times |
| `cut` | 68 | 3.7 s | 0.72 s | **failed**, 51 times |
| `cut` | 74 | 2.5 s | 0.54 s | passed |

All findings were of `bounded-delay`. Those that were read were waits that ended after 13 s with `installed: false`. They [lay at the controller that was hit](bugs/returning-controller-says-not-installed.md).
Four earlier runs failed too. With seeds 41 and 42 the clients stayed with the silent node, and a cut delivered changes 15 s late. With 51 and 52 the checker counted a spare copy's 503 against changes that had apparently long had their 404.

### Before and after that fix

A quarter of the size, on eight cores: `--scale 0.25 --rate 7500 --sample 0.1`, so ten times the usual share of changes wait. Other work ran on the machine's other cores. These are all the runs.

| Code | `--fault` | Seed | Saved a second | Worst, from the accepted sending | 429s | Their p99; worst | The checker |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `f7db756e` | `cut` | 101 | 2,383 | 3.0 s | 320,252 | 0.73; 1.5 s | **failed**, 25 times |
| `f7db756e` | `kill` | 102 | 2,425 | 3.3 s | 243,912 | 0.71; 0.9 s | passed |
| `f7db756e` | `cut-in` | 103 | 3,516 | 2.5 s | 236,774 | 0.78; 1.1 s | **failed**, 56 times |
| `f7db756e` | `cut-out` | 104 | 3,251 | 3.2 s | 262,710 | 0.77; 15.0 s | **failed**, 24 times |
| `f7db756e` | `cut-switches` | 105 | 1,991 | 3.4 s | 371,435 | 0.70; 2.5 s | passed |
| `e3bb3ccf` | `cut` | 111 | 4,099 | 2.3 s | 195,780 | 0.76; 15.6 s | passed |
| `e3bb3ccf` | `cut-in` | 112 | 4,451 | 3.1 s | 166,230 | 0.77; 1.3 s | passed |
| `e3bb3ccf` | `pause` | 113 | 1,955 | 2.6 s | 404,932 | 0.65; 1.6 s | passed |
| `e3bb3ccf` | `cut-out` | 114 | | | | | [never began](bugs/overload-bench-stops-while-populating.md) |
| `e3bb3ccf` | `kill` | 115 | 2,019 | 2.5 s | 273,641 | 0.76; 1.4 s | passed |
| `e3bb3ccf` | `cut-switches` | 116 | 1,879 | 3.0 s | 384,676 | 0.75; 4.8 s | passed |
| `e3bb3ccf` | `cut` | 117 | 1,956 | 2.5 s | 390,366 | 0.74; 14.6 s | passed |
| `e3bb3ccf` | `pause` | 118 | 2,577 | 2.2 s | 322,009 | 0.77; 1.7 s | passed |
| `e3bb3ccf` | `kill` | 119 | 2,396 | 2.8 s | 243,114 | 0.74; 2.1 s | passed |
| `e3bb3ccf` | `cut` | 120 | 2,198 | 2.2 s | 344,224 | 0.73; 15.0 s | passed |
| `e3bb3ccf` | `pause` | 121 | 3,256 | 2.8 s | 276,597 | 0.76; 1.4 s | passed |
| `e3bb3ccf` | `kill` | 122 | 2,807 | 3.5 s | 220,063 | 0.77; 2.8 s | passed |
| `77cf59ee` | `cut-out` | 123 | 1,850 | 2.4 s | 413,695 | 0.72; 15.3 s | passed |

Each partial cut ran once after the fix. Some refusals passed the stated 4.5 s. With seed 123, 926 took 14 to 15 s: they were asked of the controller that was cut off, as the cut began.
Another 450 took 5 to 6 s, most of them at one controller in the cold first seconds of the load. The other runs' late refusals were not traced.

With both controllers of two shards killed for 30 s, at 2,000 changes a second, no change was refused. The checker found only the delays that such a fault must cause.
The twelve scripts that first showed faults of the bound passed at `77cf59ee`. In the one for floating IPs, 120 of 300 changes took up to 13.1 s, which it does not judge.

### `OverloadTest`

Before [its fix](bugs/overload-refusals-come-late.md), its cases took 0.70 and 4.51 s at p99. With the first part of it, five took 0.55 to 0.80 s, and one drew no refusal. With both, four took 0.51 to 0.71 s. It needs a free machine: on five cores it takes 2 to 3 s.

## Faults that had been seen once

| What | Tried | Verdict |
| --- | --- | --- |
| Only large frames are dropped at the leader | packets over 800 bytes, both ways and inward only | Not reproduced. Another member led at once. A client that stayed with a follower waited 0.8 s, and a roving one 2.2 s |
| Bindings and an import on starved cores | both stories on five cores | 1,200 bindings of 1,900 rules took up to 5.3 s from their accepted sending. Each part of the import that was seen took up to 6.3 s |
| A full-size upgrade | from 0.4.0, on a free machine | No break. It took 52 s, and the slowest change 1.8 s |
| A change near the limit of 23 million rules | a move of 9,800 ports on 1,000 switches, on a free machine | No break: 1.9 s in calm, and 1.5 s with a controller of each layer killed or paused. Large changes of a single resource were not tried |
| A long change on a slow line | 7.8 MB at 10 Mbit/s | [Reproduced](bugs/narrow-leader-holds-up-changes.md) at the leader, and since fixed |
| The audit's gaps | short audits only | Still not run: a whole audit at full size, and three times the capacity |

## Impatient clients

A tester had seen changes go unanswered for 30 s, with 8,000 switches, a kill in each layer, and clients that gave up after 0.3 s. That harness is lost.
The load generator, patched to hang up after 0.3 s, saved every change in two such runs, within 0.34 and 0.44 s. Few of its changes lived to be given up, and it bounds its connections, so this does not settle what happened then.

New clients in Python then did as the tester's had, with `wait=installed` and no limit on connections. They shared eight cores with a cluster that had just started. The kills came after 20 s.

| Code | Switches; changes a second | Not answered in time within 30 s | The clients' own lag | A patient client's worst |
| --- | --- | --- | --- | --- |
| `77cf59ee` | 2,000; 1,000 | 41,393 of 45,000 | 29 s | 17.5 s |
| 0.3.0 | 2,000; 1,000 | 38,231 of 45,000 | 29 s | 16.1 s |
| `77cf59ee` | 1,000; 300 | 11,938 of 13,500 | 24 s | 10.3 s |
| 0.3.0 | 1,000; 300 | 12,005 of 13,500 | 23 s | 9.6 s |

Such clients swamp themselves, also against 0.3.0: their retries multiply until their own loops run many seconds late. But changes from before the kills failed too, so these runs say nothing of a kill in a warm cluster.
The patient client passed 10 s, on cores that the others had filled. [A later run](#impatient-clients-on-cores-of-their-own) gave the clients their own.

## Tests that were changed

- The audit took any deletion of a base rule for a flush. A repair may now delete a table and write it again in one bundle, so on a switch that has been edited it asks whether the rule is there after the bundle.
- The checker no longer counts a refusal that comes after a change's final 4xx.
- Three of the audit's corruptions now choose evidence that they can spoil. The judge had "missed" a stale view of a switch that looked the same after every change, so nothing was wrong with it.

## The audit on starved cores

Four short audits ran from a 16-digit group, on five cores that other work shared. One held the bound, with 7.6 s. Three broke it, with up to 20.8 s, and nothing else.
In the one that was traced, the two input controllers that were left answered 503 for 17 s after the leader's death. Elections were a guess: [a later audit](bugs/wide-change-starves-on-unsettled.md) had 11 s of 503s with no fault. None ran on free cores.
With that cause removed, `--scale 0.005 --duration 25 --only 'each_layer kill'` held the bound five times of five on five cores, with 3.2 to 9.5 s.
