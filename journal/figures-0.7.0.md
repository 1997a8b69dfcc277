# Runs of 0.5.0 to 0.7.0 that other entries cite

They follow [the usual method](../docs/performance.md#method). The first three sections are of commits of 0.6.0.

## A lost zone

`./tern bench --scenario zone --fault FAULT --logical 6 --chassis 9 --duration 30s --hold 12s` takes the leader's zone away, with its third of the 4,000 switches.
Each fault ran with three seeds, at `7848e40d` or its parent. No change got a 429, no controller reloaded, and the checker passed.

| The zone is | Slowest change to the other switches, s | Its own are current after their return, s |
| --- | --- | --- |
| killed | 0.52 to 0.62 | 1.7 to 2.5 |
| paused | 0.58 to 0.71 | 2.3 to 2.4 |
| cut off | 0.58 to 0.60 | 2.0 to 2.6 |

## Healing

`./tern bench --zones 3 --logical 6 --chassis 9` ran each scenario with three seeds, at `1b34eaac` or `662ed672`. No change got a 429, no controller reloaded, and the checker passed.

| | Further options | Slowest change, s |
| --- | --- | --- |
| Both replicas of a shard die, in both layers at once | `--scenario pair --targets logical-shard-0,chassis-shard-0 --hold 30s --duration 45s` | 2.3 to 2.7 |
| Controllers die 20 s apart, until one of each lower layer is left | `--scenario one-by-one --duration 180s` | 2.4 to 3.9 |

These are single runs of that shape, at `384b4cf2`. The checker passed.

| | Further options | Result |
| --- | --- | --- |
| Calm | `--duration 30s` | p50 5.4 and p99 17.7 ms. 0.5.0, with no zones, had 5.7 and 18.7 |
| Nodes are added and drained | `--scenario nodes --duration 30s` | p50 8.0 and p99 63 ms |
| A zone is dead for 40 s | `--scenario zone --duration 60s --hold 40s` | Each shard had two replicas again after 32.5 s, and the slowest change took 0.54 s. The zone's switches were current 2.4 s after its return |

A zone has been dead for ten minutes only with 200 switches and nine controllers, on four cores of a busy machine (`--scenario zone --scale 0.05 --duration 830s --hold 600s`).
The controllers' memory fell from 3.2 to 2.8 GB meanwhile, and the zone's switches were current 4.4 s after its return.

Idle, the usual nine controllers take [about 0.7 cores](gentle-moves.md#idling) for 4,000 switches.

## A giant tenant

`./tern bench --scenario giant --duration 30s` has [100,000 ports on 1,000 switches](workload.md#the-giant), beside other tenants' 500 changes a second, with chassis heaps of 2 GiB.
It ran with three seeds at `ea4567e7`, with the heaps on huge pages, and the checker passed. These are medians, with their range. The giant is timed until its client hears `installed`.

| | The giant | Other tenants' p99 meanwhile |
| --- | --- | --- |
| One port changes, 100 times a second: p99, ms | 27 (26 to 46) | 12 (12 to 19) |
| It adds 20,000 ports, one in each change, s | 4.0 (3.9 to 4.1) | 0.069 (0.063 to 0.076) |
| A subnet of 4,000 ports moves, s | 1.4 (1.3 to 1.8) | 1.3 (1.2 to 1.7) |
| It is deleted, with 120,000 ports, s | 2.0 (2.0 to 2.5) | 1.7 (1.6 to 2.4) |
| Its first port on a real Open vSwitch 3.1, in one run, s | 1.5 | 1.1 |
| One controller of each layer is killed, and returns: slowest change, s | 1.04 (1.03 to 1.08) | 0.069 (0.055 to 0.17) |
| All switches restart empty: million rules a second | 22 (19 to 24) | |

Other tenants wait while one large change is written to their switches, and got 2 to 46 429s in a run. All controllers took 8.0 to 8.3 GB.
[Scaling](../docs/scaling.md) has the same tenant on 5,000 switches and many machines.

**Each hypervisor pays too.** Open vSwitch takes 240 MB for those rules. It checks every cached flow after each change, so 100 changes a second kept two revalidator threads busy with only 2,000 flows.
With 20,000, it dropped most of the quiet ones from its cache. That was [in user space](mesh-or-relays.md); the kernel's datapath was not measured.

## A backlog, and the highest rate

Before 0.7.0, a warm cluster saved 22,000 to 25,000 changes a second. A fresh one that is offered 20,000 at once falls behind, refuses changes, and **can break the bound of 10 s**.
Each row is one run of `./tern bench --rate 20000 --duration 60s`, with 1.2 million changes. The figures leave out the warm-up, but the checker does not.

| | 429s | Not saved | p50, ms | p99; slowest, s | Cores | GB | The checker found |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 (`715859fd`) | 76,470 | **594** | 764 | 20.6; **63** | 15.6 | 16 | nothing |
| 0.7.0, the same seed | 134 | 0 | 267 | 3.3; **15** | 16.1 | 14 | nothing |
| 0.7.0, the same seed | 123,081 | **512** | 807 | 15.6; **59** | 15.6 | 16 | nothing |
| 0.6.0 (`e8ef0e63`) | 7,822 | 0 | 94 | 1.8; 8.7 | 15.2 | 23 | nothing |
| 0.6.0, another seed | 788 | 0 | 120 | 2.3; 8.4 | 15.1 | 23 | **1 change over 10 s** |
| 0.5.0, that seed | 791 | 0 | 80 | 1.5; 5.3 | 15.5 | 13 | **13 changes over 10 s** |

**All three runs of 0.7.0 failed**, with `BOUND BROKEN`. The benchmark times a change from when it was due, so it includes waits at the client. The checker times it from its first sending, and passed.
No acknowledged change was lost. Why some were not saved was not looked into; the client gives up on a change after 30 s.

Those runs were on different hosts. These ran in turn on one, with 0.7.0 at `cea407fd`. The host was busy during the first pair.

| Pair | 0.7.0: p99; slowest, s | 0.6.0 |
| --- | --- | --- |
| 1 | 7.8; **26** | 43; **83**, with over 37,000 not saved |
| 2 | 2.9; **12.6** | 1.3; 6.1 |
| 3 | 2.3; **12.0** | 1.5; 8.9 |

So on a quiet host **0.7.0 is slower than 0.6.0 at this rate**, and fails the benchmark where 0.6.0 passes. It saved every change, and passed the checker each time.
A third run of 0.6.0, on a busy host, ran out of time while it was being checked. All three releases miss the target of no 429 and a p99 under 150 ms.
[The journal](rate.md) has the budget.

## What 0.5.0's fixes cost

0.4.0 (`4b1637bc`) and 0.5.0 (`5065ba82`) ran `./tern bench --duration 20s` in turn, three times each, and the checker always passed. These are medians, with their range.
0.5.0's p50 was the higher in every pair, most likely because each append to the log is now synced twice.

| | 0.5.0 | 0.4.0 |
| --- | --- | --- |
| calm: install p50, ms | 4.1 (3.5 to 4.4) | 2.9 (2.8 to 3.6) |
| calm: install p99, ms | 11.3 (9.7 to 11.7) | 10.3 (9.7 to 12.1) |
| calm: cores of all controllers | 9.1 (8.6 to 9.6) | 8.6 (8.5 to 9.8) |
| calm: memory of all controllers, GB | 6.1 (6.0 to 6.1) | 6.2 (6.1 to 6.3) |
| `--scenario kill`: p50, ms | 5.3 (4.9 to 6.0) | 3.7 (3.7 to 5.1) |
| `--scenario kill`: p99, ms | 76 (72 to 77) | 60 (58 to 86) |
| `--scenario kill`: slowest change, ms | 191 (173 to 211) | 185 (173 to 200) |
