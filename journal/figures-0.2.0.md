# The figures of release 0.2.0

Every run behind the figures that 0.2.0 was released with. [Performance](../docs/performance.md) and [scaling](../docs/scaling.md) have the current ones.

## One machine

These figures are from one machine and **simulated switches**.
[Scaling](#scaling) covers many machines.

### Method

`./tern bench` runs nine controllers, 4,000 switch processes and the load generator on one machine, with
3,000 tenants, 60,000 ports, 3.3 million rules and fsync on. Changes arrive in an open loop at 2,000 a
second. A change's install time runs from when it was due until the last affected switch commits it, by
the switches' own logs.

The commit measured is `14eb756` (0.2.0), with default settings, unless a section names another. Every run has its own
seed and 10 s of warm-up. In every `tern bench` run on this page the [checker](../docs/testing.md) passed and every measured
change was saved.

Two 32-core AMD EPYC virtual machines were used, each running nothing else, on shared hosts. The *quiet* one reported
at most 1 s stolen in a run, though its speed still varied threefold. The *busy* one lost much more. "Stolen" is
the time that a machine's cores together waited for the host's.

### Targets

Each figure is one run, on the quiet machine unless marked. The next sections have the runs and commands.

| | must | aim | measured | verdict | what bounds it |
| --- | --- | --- | --- | --- | --- |
| install p50 | 8 ms | 3 ms | 3.2, 3.1, 1.7; busy: 12.2, 9.9, 12.6 | must met; **missed on the busy machine** | the log |
| install p99 | 25 ms | 10 ms | 12.8, 12.7, 8.1; busy: 45, 38, 50 | must met; **missed on the busy machine** | wide changes, at 90 µs a bundle; [narrow ones pass them](narrow-first.md) |
| subnet move (21,000 rules, 800 switches), p99 | 100 ms | 30 ms | 22, 29, 17; busy: 75, 75, 89 | aim met; must met on the busy machine | the same cost of a bundle |
| other tenants' p99 while the widest adds and drops 500 ports | 50 ms | 20 ms | 12 | aim met | a switch takes groups in order, so its other tenants wait |
| worst change, one controller of each layer killed | 1 s | 400 ms | 182; busy: 219, 209, 205 | aim met | [the election](failing-leaders.md) |
| the same, paused | 1 s | 400 ms | busy: 321, 304, 310 | aim met | the election timeout |
| the same, cut off | 1 s | 400 ms | busy: 426, 462, 361 | must met; aim in one of three | the election timeout |
| the same, only logical and chassis killed | 300 ms | 150 ms | 114 | aim met | the takeover, then the restarted controllers' loading |
| p99 of the worst second, with input snapshots every few seconds | 50 ms | 20 ms | 26, 19, 17 | must met; aim in two of three | not established; [probably not snapshots](coming-back.md) |
| p99 while cold controllers load | 50 ms | 20 ms | 48 over the run; 102 in the worst second | **missed** while they load | [cold JVMs](cold-start.md) that load and compile on shared cores |
| all controllers restarted, until changes flow | 15 s | 5 s | 4.5, no rule rewritten | aim met | each layer loads after the one above |
| 4,000 empty switches filled | 15 s | 5 s | 1.8 | aim met | writing 3.3 million rules |
| highest rate with p99 under 100 ms | 10,000/s | 25,000/s | 7,500/s; p99 at 10,000/s was 181 ms | **missed** | bundles a second, and the [chassis compute loop](chassis-cost.md) |
| memory of all controllers | 16 GB | 6 GB | 7.2, 7.2, 7.3 | must met | nine JVMs under ZGC |

The last column is a reading of the stage times and the journal; it was not tested target by target.

### Against the baseline

`./tern bench --seed $RANDOM`, 60 s, alternating with the first version that ran at full size, commit `b8df270`.
Times are in ms, and the runs are in order.

| machine | | p50 | p99 | p99.9 | worst | subnet move p99 | controllers' GB | stolen s | seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| quiet | baseline | 5.2 | 36.9 | 66 | 107 | 54 | 12.1 | 0 | 19213 |
| | **current** | 3.2 | 12.8 | 20 | 38 | 22 | 7.2 | 0 | 15807 |
| | baseline | 4.8 | 37.1 | 67 | 109 | 67 | 12.1 | 1 | 12083 |
| | **current** | 3.1 | 12.7 | 20 | 31 | 29 | 7.2 | 0 | 2897 |
| | baseline | 1.5 | 9.3 | 14 | 25 | 16 | 12.2 | 0 | 20731 |
| | **current** | 1.7 | 8.1 | 13 | 28 | 17 | 7.3 | 1 | 14007 |
| busy | baseline | 20.6 | 94.7 | 148 | 278 | 187 | 12.4 | 301 | 2484 |
| | **current** | 12.2 | 45.3 | 64 | 87 | 75 | 6.6 | 404 | 18057 |
| | baseline | 23.6 | 108.2 | 205 | 822 | 197 | 12.5 | 357 | 6550 |
| | **current** | 9.9 | 37.5 | 52 | 79 | 75 | 6.8 | 297 | 15954 |
| | baseline | 17.8 | 85.5 | 133 | 562 | 126 | 12.4 | 263 | 1572 |
| | **current** | 12.6 | 50.4 | 74 | 115 | 89 | 6.2 | 405 | 29539 |

At p99 the medians are 12.7 ms against 36.9 on the quiet machine, and 45 against 95 on the busy one. In the
third quiet pair both versions were much quicker, for a reason that was not found, and they are about level. So the
gain shows when CPU is short. Part of it is
[how the launcher shares the machine's cores](sharing-one-machine.md), which does nothing for a
deployment. A change touched 42 to 43 switches on average. A run has 60 subnet moves, so their p99 is their worst.

### While controllers fail

`./tern bench --duration 20s --scenario NAME --seed $RANDOM`, three times each on the busy machine. The fault hits the
leader, a logical and a chassis controller at once, for 4 s, or 12 s for `slow` (`--hold 12s`). Times are in ms,
over the whole run.

| scenario | p50 | p99 | worst |
| --- | --- | --- | --- |
| `kill` | 13, 7.1, 7.4 | 122, 70, 84 | 219, 209, 205 |
| `pause` | 7.0, 6.7, 5.9 | 131, 104, 108 | 321, 304, 310 |
| `cut` | 8.6, 15, 5.9 | 232, 270, 145 | 426, 462, 361 |
| `slow` | 6.0, 5.2, 5.8 | 111, 110, 106 | 317, 282, 292 |

![Install time through a failover](../docs/images/latency-in-failover.svg)

This is the `kill` run below. The kill disturbs less than a second. The return disturbs about four, while
three new JVMs load and warm up on the cores that the running controllers use.

### Shorter runs

Each is `./tern bench OPTIONS --seed SEED` on the quiet machine. Times are in ms.

| options | p50 | p99 | p99.9 | worst | subnet move p99 | controllers' GB | seed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--duration 15s --rate 5000` | 6.2 | 25 | 36 | 57 | 33 | 7.8 | 24034 |
| `--duration 15s --rate 7500` | 13 | 39 | 52 | 74 | 48 | 8.2 | 5155 |
| `--duration 15s --rate 10000` | 23 | 181 | 243 | 305 | 278 | 9.6 | 2394 |
| `--duration 15s --rate 15000` | 56 | 317 | 394 | 757 | 372 | 11.2 | 14504 |
| `--duration 20s --scenario kill` | 4.0 | 42 | 144 | 182 | 66 | 6.9 | 5583 |
| `--duration 20s --scenario lower` | 3.0 | 51 | 90 | 114 | 72 | 7.2 | 18247 |
| `--duration 20s --scenario cold` | 3.2 | 48 | 92 | 119 | 75 | 7.2 | 31436 |
| `--duration 15s --scenario wide` | 3.0 | 14 | 32 | 89 | 27 | 7.4 | 11367 |
| `--duration 5s --scenario restart-all` | 3.4 | 14 | 22 | 28 | 18 | 7.2 | 27082 |
| `--duration 5s --scenario refill` | 2.8 | 12 | 19 | 25 | 18 | 7.1 | 8594 |

The last two rows time the calm load before the restart. None of these runs drew a 429. The journal has the runs
[under a flood](flood.md), and those of other designs for [batching](batching.md) and
[senders](two-senders.md).

![Install time against load](../docs/images/latency-by-load.svg)

At high rates switches wait their turn, and their updates merge. Acknowledgements take 60 ms at p99 at 10,000 a
second, and 249 ms at 15,000. `tools/plots.py` draws both plots.

### Where the time goes

From the controllers' [metrics](../docs/monitoring.md) in a 60 s run of commit `2cf3cc5` (`--keep` leaves them in
`logs/NAME.metrics`). They cover the whole run, and the first load's large changes raise the means.
Medians are interpolated from histogram buckets.

| stage | counted for each | median ms | mean ms |
| --- | --- | --- | --- |
| HTTP and parsing | change | 0.06 | 0.08 |
| Handed to the log, until applied on that node | change | 2.2 | 2.9 |
| … the leader's wait for a majority | entry | 1.2 | 1.3 |
| … one node's disk | write | 0.39 | 0.46 |
| … the state machine | group | 0.14 | 0.21 |
| Logical: compile | group | 0.07 | 0.13 |
| Chassis: compute | group | 0.04 | 0.07 |
| Chassis: dispatch | batch of jobs | 0.17 | 0.26 |
| Switch: rules and barrier | bundle | 0.28 | 0.31 |
| Switch: commit | bundle | 0.17 | 0.21 |
| Computed, until the shard's last confirmation | tenant and group | 1.3 | 1.9 |
| Saved, until the input hears that it is installed | confirmed change | 2.6 | 6.0 |

That run used 3.0 cores in the input layer, 1.3 in the logical layer, 6.9 in the chassis layer and 6.1 in
the switches, for about 75,000 bundles a second. So a bundle costs about 90 µs in the chassis layer and 80 in
the switch, mostly in [system calls and wake-ups](chassis-cost.md).

### The floor

This is an estimate from unit costs, not a measurement.

| part | ms |
| --- | --- |
| One [`fdatasync`](raft-transport-and-log.md), with three writers on the disk | 0.26 |
| Nine hops at 45 µs, half a [switch's cost](simulated-switch.md) for a bundle: to the API, the leader, a follower and back, logical, chassis, then rules, barrier reply and commit | 0.4 |
| Bundles at 90 µs each over 12 driver threads: for 40 switches | 0.3 |
| The same for 800 switches | 6 |

That makes about 1 ms for a change to 40 switches, and 7 ms for a subnet move. That run's medians are
3.8 ms for all changes and 16.5 ms for subnet moves: about four times and twice the floor. The largest
gap is in the log, where a change waits for the entry before its own, and a commit takes 1.2 ms around a
sync of 0.26.

### Other paths

`tools/time-paths --rounds 2`, on a full-size cluster of commit `2cf3cc5`. Most rows have two samples, whose median is their
mean. Writes are timed until installed, and `tern` commands include the start of their JVM. A bystander is
another tenant that makes one small change after another. The checker does not run on these.

| ms | median | worst | bystander's worst |
| --- | --- | --- | --- |
| read one port | 0.8 | 11 | 13 |
| list 5,000 ports | 45 | 109 | 63 |
| 10,000 operations in one change | 282 | 330 | 162 |
| the same with `tern apply -f` | 1,690 | 1,767 | 128 |
| delete the widest tenant (871 ports) | 93 | 97 | 15 |
| create a tenant of 5,000 ports on 1,000 switches (10 million rules) | 1,010 | 1,168 | 94 |
| … add a port to it | 22 | 80 | 16 |
| … move its subnet | 837 | 873 | 179 |
| … delete it | 656 | 662 | 48 |
| `tern drain` of 40 switches | 856 | 905 | 25 |
| `tern get ports`, of every tenant | 2,510 | 2,560 | 14 |
| `tern get` of one port | 552 | 599 | 16 |
| `tern --version` | 324 | 337 | 12 |

## Scaling

Tern on separate machines, with **simulated switches**. [The first part](#one-machine) has the
figures for one machine.

| | machines | switches | rules | changes/s | install p50 / p99 | aim for p99 | worst, one controller per layer failing | aim |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Full size | 25 | 4,000 | 3.4M | 2,000 | 39 / 80 ms | 25 ms, plus 15 of network | 0.51 s | 1 s |
| Ten times, with fixed heaps | 143 | 40,000 | 33.6M | 20,000 | 71 / 163 ms | 100 ms | 0.58 s | 2 s |
| Ten times, with default heaps | 143 | 40,000 | 33.6M | 20,000 | 74 / 622 ms | 100 ms | 3.3 s | 2 s |

Both sizes carry their load with the checker passing, and both miss their aims for p99: see
[The limits](#the-limits). Both meet their aims in a failure, ten times only with fixed heaps. Nothing
larger has been run. The figures are of commit 2cf3cc5 unless they say otherwise.

### Machines and method

Virtual machines on shared AMD EPYC hosts, with 4 GiB for each core and JDK 25. Each figure is one run.

- The network is a user-space tunnel that runs on the machines' own cores. With the kernel it takes
  about one core of each, often more than Tern does. It is slower than a real network, most of all
  with many peers.
- The hosts take time from the machines: a loaded one may lose over 1 of its 4 cores, and is often
  stopped for 30 ms or more. A change waits for its slowest switch, so those machines set the tail.
  Speeds differ between runs and between machines.
- Install time is read on the generator's clock, from the scheduled send to the answer of
  `wait=installed`. It includes the confirmation's way back.
- Round trips are measured by a UDP probe on each machine, beside the load.
- Each switch machine checks its own logs, and each generator its own record. So these runs do not
  check that `installed` was never said early, which needs one clock.

[operations.md](../docs/operations.md#deploy) starts the nodes, and
[testing.md](../docs/testing.md#on-several-machines) has the commands that check a run.

### Full size

Three input controllers and the generator have 8 cores. Three logical and eight chassis controllers,
and ten machines of 400 switches, have 4. All settings are the defaults. The API and the links between
controllers use TLS; links to simulated switches are plain.

```sh
tern load --wait --duration 60s --warm-up 40s
```

| ms | p50 | p99 | p99.9 | worst |
| --- | --- | --- | --- | --- |
| calm | 39 | 80 | 95 | 120 |
| 70 s with failures | 40 | 150 | 399 | 506 |

In the second row the leader, a logical and a chassis controller are paused together for 8 s, and later
killed together and started after 8 s. The pause cost 0.51 s and the kill 0.33 s. All three were ready
again within 4.2 s of starting.

A change makes six and a half round trips:

| in the calm run | trips | p50 ms | p99 ms |
| --- | --- | --- | --- |
| client and input controller | 1 | 1.6 | 5.3 |
| between input controllers: to the leader, and Raft | 2 | 1.9 | 6.1 |
| input, logical, chassis and back to input | 1.5 | 2.5 | 10.3 |
| chassis controller and switch: barrier, and commit | 2 | 3.0 | 12.8 |
| **sum** | | **15** | **59** |

The aim for p99 is 25 ms plus these. It is missed with median trips (40 ms), and met only if every trip
counts at its own p99 (84 ms).

### Ten times

Three input controllers and four generators have 8 cores. Eight logical and 64 chassis controllers,
and 64 machines of 625 switches, have 4. The cluster file has no tuning, and there is no TLS. One change
in twenty waits for its install.

```sh
tern load --scale 10 --parts 4 --part N --sample 0.05 --duration 150s --warm-up 30s
```

Two choices favour these runs. The machines were the 143 of 157 that had lost least to their hosts in
earlier runs. And the switches were registered in an order that gives each chassis shard the switches
of one machine, which spares the tunnel. With each shard's switches spread over all machines, an older
build gave 116 / 207 ms at p50 / p99.

Each run is calm for a minute, and then meets the same two failures as above. The calm figures are
taken from the generators' records.

| heaps | calm p50 / p99 / worst ms | worst in the failures | the killed input controller is ready after |
| --- | --- | --- | --- |
| fixed | 71 / 163 / 300 | 0.58 s | 64 s, as the load ended; 21 s of it to touch its heap |
| the default | 74 / 622 / 1,956 | 3.3 s | 28 s |

A fixed heap is `TERN_JAVA_OPTS='-Xms8g -XX:+AlwaysPreTouch'` on the input controllers, and the same with
`-Xms2g` on the others. **Use it at this size.** By default an input controller's heap grows when it must,
and the long stalls of the second run came with such growth: a virtual machine's first touch of a page is
slow. That run had 40 s of warm-up and 125 s of load. Its stalls drew 429s, and every change was saved.

| with fixed heaps, calm | |
| --- | --- |
| bundles a second, and the rules in them | 581,000 and 2.1M |
| groups a second | 82 |
| records a second from logical to chassis controllers, both replicas' | 3.8M, in 324 MB |
| markers a second beside them | 168,000 |
| cores in an input, logical and chassis controller | 1.9, 0.6 and 0.7 |
| of an input controller's: applying, HTTP, confirmations | 0.57, 0.47 and 0.23 |
| round trip between input controllers, p50 / p99 | 4.5 / 24 ms |
| between input and logical, and logical and chassis | 7.7 / 27 ms, and 6.1 / 26 ms |
| between a chassis controller and a switch | 2.5 / 9.6 ms |

### More shards

Measured with release 0.1.0, and not repeated. Full size, with n logical and n chassis controllers of 4 cores, 20 switch machines, plaintext and
`min_group_interval_us` 4000. Each rate ran for 12 s after 6 s of warm-up, with `--sample 0.1`. The
table gives p99.9 of all answers in ms. A tenth of them waited, so that is about p99 of install time.

| changes/s | rules written/s | 2 shards | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 0.15M | 250 | 170 | 186 | 86 |
| 2,000 | 0.25M | 285 | 113 | 179 | 144 |
| 4,000 | 0.44M | 569 | 170 | 184 | 109 |
| 8,000 | 0.88M | 4,927 | 454 | 183 | 386 |
| 12,000 | 1.25M | | 516 | 216 | 136 |
| 16,000 | 1.66M | | 849 | 925 | 279 |
| **most rules/s within 250 ms** | | **0.15M** | **0.44M** | **1.25M** | **1.25M** |

The first two doublings each give about 2.8 times the rules, on a coarse ladder. The third gives none at that bound, as
the input layer nears its limit. With 16 shards the input controllers had 8 cores, not 4, and at 8,000
one of them lost 2.4 to its host.

| at 4,000 changes/s | 2 shards | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| cores in a chassis controller | 1.71 | 1.33 | 0.84 | 0.60 |
| cores in a logical controller | 0.27 | 0.24 | 0.32 | 0.22 |
| resident MB of a chassis controller | 4,210 | 2,820 | 1,470 | 1,420 |
| resident MB of a logical controller | 2,890 | 1,480 | 1,130 | 1,010 |
| records/s, logical to chassis | 266,000 | 314,000 | 390,000 | 490,000 |
| markers/s, logical to chassis | 3,900 | 15,000 | 59,000 | 193,000 |

Markers number 4 × logical × chassis × groups a second, which is why a large cluster
[paces its groups](../docs/tuning.md#the-log). That release let a heap grow to its limit, so its resident memory
shows garbage more than state. [Sizing](#sizing) has today's figures.

### Wide tenants, and changing the cluster

Each row is one run of `tern bench --scale 0.25 --rate 300 --warm-up 25s` with release 0.1.0, on one
machine of 8 cores and 32 GB: 1,000 switches, and the checker passing. The machines differ in speed.

| with | rules | install p50 / p99 / worst ms |
| --- | --- | --- |
| `--wide-tenant`: 5,000 ports on all 1,000 switches, under churn | 10.6M | 2.8 / 29 / 48 |
| `--wide-ports 10000` | 20.7M | 4.8 / 57 / 147 |
| `--wide-ports 15000` | 30.8M | 2.4 / 28 / 72 |
| `--wide-ports 20000`, the [limit](../docs/resources.md#limits) | 40.8M | 3.9 / 46 / 109 |

At 20,000 ports the switches alone take 15 GB, and one change was not saved.

What breaks first is the 10 s bound on a change to the whole tenant, so one change may
[count 23M rules](../docs/resources.md#large-changes). These are single runs of `experiments/wide-tenants/run.py TERN SHAPE:FAULT`
with the limits raised, on 18 cores, without the checker. The tenant's subnet moves to another network, and one
controller of each layer fails as soon as that is saved.

| ports × switches | count | fault | installed in |
| --- | --- | --- | --- |
| 5,000 × 1,000 | 21.9M | killed | 1.4 s |
| 3 tenants of 16,000 × 25 | 22.5M | killed | 1.7 s |
| 10,000 × 1,000 | 44M | killed | 3.2 s |
| 15,000 × 1,000 | 66M | paused | 6.9 s |
| 18,000 × 1,000, on 14 cores | 79M | killed | **11.6 s** |

Other tenants waited 1.1 s at most. On cores shared with heavy other work, the first row took 5 to 26 s. With the
limits raised, 50,000 ports (101M rules) under ordinary churn pass the checker.

One machine of 32 cores and 125 GB runs 20,000 switches: `tern bench --scale 5 --rate 2000 --logical 4 --chassis 6
--duration 20s` gave 41 / 189 / 284 ms with 16.6M rules, on 19 cores. With only 9 cores free, the checker
failed it on delay.

#### Changing the cluster

One run on separate machines, at full size with TLS and 2,000 changes a second, made these changes in
turn. The checker passed.

| step | slowest change |
| --- | --- |
| an input controller is killed and its disk wiped, and the chassis controllers restart in turn with a file that names the new ones | 0.60 s |
| a new machine [replaces it](../docs/recovery.md#replace-or-add-an-input-controller), in 9 s | under 0.4 s |
| three input controllers grow to five, in 10 s | under 0.4 s |
| 3 logical and 8 chassis controllers [give way](../docs/operations.md#resize) to 4 and 10 on new machines, in 8 s | under 0.4 s |
| all 19 controllers restart in turn, each ready in 2 to 5 s | 0.56 s |

### Thirty minutes of faults

The full-size cluster with TLS, at commit 8fd10e0, under `tern load --wait --duration 30m --retry-for 10m`.
For 21 of those minutes it met 81 random faults, 5 to 14 s apart. A power loss dropped all unsynced
writes, and the node's note in `/dev/shm`.

| fault | lasting | times | slowest change |
| --- | --- | --- | --- |
| one controller of each layer cut off | 8 s | 12 | 0.46 s |
| the same, one way, in or out | 8 s | 20 | 0.60 s |
| an input controller paused | 3 or 8 s | 9 | 0.35 s |
| a logical or chassis controller paused | 8 or 12 s | 6 | 0.19 s |
| power loss of an input controller | 5 s | 5 | 0.32 s |
| power loss of a logical or chassis controller | 5 s | 10 | 0.28 s |
| power loss of a machine with 400 switches | 1 s | 7 | 2.8 s |
| power loss of all three input controllers at once | 1 s | 12 | 4.4 to 5.8 s |

**The checker passed.** All 3.66 million changes were saved once and installed, none later than 10 s
after it was due. All 123 million bundles left their switch on a prefix of the log, and the run ended
with 3.36 million rules. In its calm last minutes, p50 / p99 was 29 / 87 ms.

Commit 2cf3cc5 passed a shorter run of the same kind: 35 faults in nine minutes. Its slowest changes took
0.50 s with a controller of each layer away, 3.0 s for a switch machine, and 5.5 s for all input controllers.

[The last section](#memory-and-disk-over-time) has memory and disk over a longer run with no restarts.

### The limits

**Time is set by the network and the slowest machine.** At ten times the size, a change's round trips
add up to about 27 ms at their medians, and the wide tenants that set the p99 wait for the slowest of 64
shards. No thread of a controller is over 60% busy. More or larger machines did not lower the p99 at
full size. A faster network should, but none was measured.

**Rate is set by the apply thread.** Every input controller applies every change on one thread. With
600,000 ports that takes 28 µs on these machines, which puts the ceiling near 35,000 changes a second,
whatever the number of shards. At 20,000, a restarted input controller gains about a second on the
leader each second.

### Sizing

From the runs above, for machines like these. Chassis controllers are the layer to add to: each change
reaches about 43 switches, and a 4-core node is at ease with 9,000 bundles a second.

| | 4,000 switches, 2,000 changes/s | 40,000 switches, 20,000 changes/s |
| --- | --- | --- |
| input controllers | 3, of 8 cores | 3, of 8 fast cores |
| each one's cores in use, and resident memory | 1.0 and 1 GB | 1.9, and 8.5 GB with a fixed heap |
| logical controllers | 3, of 4 cores | 8, of 4 cores |
| each one's cores in use, and resident memory | 0.5 and 0.5 GB | 0.6, and 1.1 GB by default |
| chassis controllers | 8, of 4 cores | 64, of 4 cores |
| each one's cores in use, and resident memory | 0.8 and 0.5 GB | 0.7, and 0.6 GB by default |

A lower node's memory follows its share: a chassis controller with about as many switches needs about
as much at either size. Leave each machine a core for the network. Do not give a chassis controller only
2 cores for 2,000 switches: that did not hold 1,000 changes a second.

## Memory and disk over time

`tools/soak.py --minutes 40 --switch-logs FOLDER` runs the full load with TLS, and restarts nothing. Every three
minutes it pauses one controller of each layer for 20 s. Each minute it collects every heap and takes a sample. This run
is of commit `1fcf14c`, on 14 cores of a busy machine. The checker passed on 4.85 million changes and 101 million
bundles, and the slowest change took 0.94 s.

| least to most, over a layer's nodes | minutes 1 to 5 | 11 to 15 | 21 to 25 | 36 to 40 |
| --- | --- | --- | --- | --- |
| input: live heap, MB | 151 to 252 | 229 to 388 | 218 to 357 | 226 to 363 |
| input: resident MB | 562 to 769 | 715 to 944 | 700 to 948 | 734 to 974 |
| input: disk, MB | 27 to 55 | 85 to 94 | 86 to 95 | 87 to 95 |
| logical: live heap, MB | 130 to 136 | 128 to 136 | 130 to 136 | 130 to 136 |
| logical: resident MB | 440 to 495 | 441 to 476 | 440 to 478 | 442 to 483 |
| chassis: live heap, MB | 182 to 193 | 189 to 199 | 185 to 199 | 193 to 201 |
| chassis: resident MB | 594 to 896 | 628 to 889 | 628 to 1,068 | 637 to 861 |

An input controller grows for ten minutes, while its idempotency keys accumulate. Its heap then swings by the
128 MB history of groups, which empties when it is sent a snapshot. Network buffers and open files were level too.
