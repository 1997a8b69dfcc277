# The floor on separate machines, at `2e9f3d6`

- **At 4,000 switches, 60 to 70% of the median is the machines' floor.** No cheap lever gained as much as 1 ms.
- **At ten times, Tern is at its limit.** The thread that applies the log is full, and a calm cluster answers 429.

## Method

The machines are virtual, and switches are simulated. The network is a user-space tunnel on the machines' own cores. Its speed drifts, and processors
differ up to twofold, so only neighbouring runs compare. Times are in ms, at the client. Tern has default settings and TLS. `Floor` is its first version,
without TLS, and passed its own check in every run.

```sh
tools/fleet plan --logical 3 --chassis 8 --switches 4000 HOST...                      # 55 hosts
tools/fleet load -- --wait --warm-up 30s --duration 35s                               # 45s on the second cluster
java -jar floor.jar client SHAPE --warm-up 18 --turn 35 --rounds 1 --base rate=2000,drivers=2
tools/fleet plan --generators 4 --logical 8 --chassis 64 --switches 40000 HOST...     # 143 hosts
tools/fleet load -- --sample 0.05 --warm-up 25s --duration 110s --retry-for 3m
java -jar floor.jar client SHAPE --turn 10 --rounds 2 --base rate=20000,wait=5,drivers=2,hurry=100000 --try rest=12000 --try rest=4000
```

## The floor against Tern

In the order run. UDP is the median round trip from a chassis controller to a machine of switches. A stall is a bunch of changes over 90 ms.

| 55 machines, 2,000 changes/s | UDP | p50 | p99 | worst | stalls |
| --- | --- | --- | --- | --- | --- |
| Tern; the checker passed 5.1 million bundles | 1.6 | 14.2 | 42 | 199 | |
| floor, in five turns of 6 s | 1.8 | 10.3 | 25 | | |
| floor in the same run: with Tern's threads and rest; with all its levers | | 10.6; 9.9 | 29; 30 | | |
| Tern | 1.8 | 15.9 | 51 | 221 | |
| floor | 1.8 | 11.3 | 30 | | |
| Tern | 1.7 | 16.6 | 46 | 290 | |
| floor | 1.8 | 11.7 | 28 | | |
| floor, at 100 changes/s | | 9.4 | 18 | | |
| Tern, for 5 s | 1.8 | 16.1 | 36 | 135 | |
| Tern, at 100 changes/s | 1.7 | 12.7 | 25 | 47 | |
| **a second cluster:** Tern | 2.1 | 20.0 | 77 | 346 | 34 |
| Tern, with CUBIC and not BBR | 2.1 | 21.0 | 63 | 182 | 32 |
| Tern, with receive buffers of 1 MB | 2.6 | 25.0 | 68 | 478 | 13 |
| floor, with those buffers | 2.5 | 15.2 | 43 | 119 | 4 |
| Tern | 3.2 | 31.6 | 77 | 241 | 38 |
| Tern, with those buffers | 2.9 | 28.5 | 71 | 190 | 19 |

The floor itself takes six round trips, and only just meets the aim of 25 ms at its best. Only the first run of Tern was checked.

## The stages

A scratch build followed 15,522 changes along their slowest path, with clock offsets estimated from UDP probes. Its p50 / p99 were 13.1 / 36.
A round trip was 1.2 ms between input and logical controllers, and 1.4 to a switch. A second run agreed within 0.2 ms for each stage of the middle changes.

| mean ms | the middle fifth | the slowest 2% |
| --- | --- | --- |
| generator's lag | 0.12 | 0.98 |
| client to input | 0.56 | 0.70 |
| parsing, until sent on | 0.09 | 9.89, from one stall |
| forwarding to the leader | 0.48 | 0.63 |
| waiting for an entry | 1.40 | 0.91 |
| commit, with a sync of 0.4 | 1.93 | 2.01 |
| apply and publish | 0.28 | 0.54 |
| to logical | 0.54 | 0.55 |
| logical | 0.08 | 0.13 |
| to chassis | 1.34 | 1.80 |
| waiting for the slowest shard | 0.20 | 0.46 |
| chassis compute, until at the driver | 0.35 | 0.94 |
| the switch's previous bundle; the window | 0.11; 0.06 | 3.33; 0.43 |
| the slowest switch's round trip | 2.86 | 13.39 |
| gathering; waiting to report | 0.56; 0.72 | 0.64; 0.58 |
| report to input | 0.89 | 5.32 |
| the answer | 0.67 | 1.81 |
| **all** | **13.25** | **45.05** |

Hops and the sync take 9.4 ms, Tern's three timers 2.7, and the rest 1.2. A change makes nearly five round trips, which with the sync would be 6.2 ms.
The other 3 ms are mostly on the hops to and from the chassis machines, which carry the most packets.

| packets/s on one machine, in and out | generator | input | logical | chassis | switches |
| --- | --- | --- | --- | --- | --- |
| Tern | 5,300 | 15,100 | 11,500 | 31,700 | 4,500 |
| its tunnel's cores | 0.19 | 0.36 | 0.20 | 0.43 | 0.15 |
| floor | 5,000 | 25,100 | 38,200 | 42,100 | 4,600 |
| Tern at ten times | 18,900 | 44,400 | 20,700 | 26,100 | 20,600 |

Two kinds of stall add to the tail:

- **A large write waits for TCP's probe timer.** The tunnel's segments are 60,000 bytes, and a switch's window was seen at 52,000. The twin takes the switch
  after 110 ms or more. Larger buffers halved the stalls. Ordinary segment sizes were not tried.
- **An input controller slows for 60 to 330 ms.** It was writing a snapshot in four of five cases. The cause was not found.

## The levers

Levers took shuffled turns of 3 s within one run. Cells are p50 / the median turn's p99. A p50's standard error is up to 0.7 ms. The checker did not run.

| lever | 3 to 5 turns | 7 to 9 turns | the floor, 4 turns |
| --- | --- | --- | --- |
| none | 13.3 / 31 | 16.7 / 40 | 11.7 / 25 |
| clients send to the leader | 12.8 / 28 | 16.4 / 34 | 11.5 / 25 |
| no rest between groups; Tern's is 2.6 ms | 13.4 / 30 | 16.5 / 38 | its default |
| a rest of 1.3 ms; the floor's 1 ms | | 16.0 / 35 | 11.1 / 29 |
| a rest of 6 ms; the floor's 2.6 ms | 16.0 / 32 | | 11.7 / 26 |
| no gathering | 12.8 / 33 | 16.0 / 43 | |
| reports every 0.25 ms | 13.1 / 29 | 16.4 / 36 | |
| leader, 1.3 ms, no gathering and 0.25 ms together | | 16.2 / 37 | |
| reports every 3 ms | 14.4 / 30 | | |
| a bundle does not wait for the one before | 13.6 / 31 | 16.3 / 38 | 11.7 / 27 |
| eight groups in flight | 13.9 / 29 | | |
| no bundle window | 13.8 / 34 | | |
| no nudges | 13.1 / 28 | | |
| second logical replicas send every 20 ms | 13.6 / 32 | | |
| no audits, in a run of its own | | 15.6 / 30, against 16.0 / 33 | |
| only touched logical shards send markers | | | 10.9 / 24 |
| followers commit by themselves | | | 11.2 / 26 |
| groups go down before their commit, in two ways | | | 12.2 / 26; 13.1 / 27 |
| leader, early groups, 1 ms and racing replicas together | | | 12.6 / 25 |

Time saved at a timer comes back on the wire. With no rest, the wait for an entry fell by 0.9 ms, and the hop to the chassis and the switches rose by 0.7.

## Ten times

40,000 switches, 20,000 changes/s and 143 machines, sized as in `docs/scaling.md`. One run of each.

| | p50 | p99 | worst | 429s a second |
| --- | --- | --- | --- | --- |
| floor, groups 12 ms apart as in Tern | 47 | 192 | | |
| floor, groups 4 ms apart | 53 | 230 | | |
| Tern, 58 calm seconds | 87 | 978 | 4,834 | 2,300 |
| the 50 s after the leader, a logical and a chassis controller lose power | 453 | 1,972 | 4,476 | 8,800 |
| Tern with fixed heaps, 38 calm seconds; not checked | 119 | 1,484 | 7,828 | 5,100 |

The checker passed the default run: 56 million bundles on all switches, and 2.7 million changes, all saved. The slowest acknowledgement took 6.2 s.
The restarted input controller was ready after 53 s, once the load had ended.

The apply thread takes 0.86 cores, or 43 µs a change, where `2cf3cc5` took 0.57 on other machines. A change waits a mean of 185 ms to be applied.
`SharedTable` is 44% of that thread's samples. The `installs` thread is next, at 0.56 cores, with 38% in `Tier.index`. Chassis machines are 41% busy.

## What this suggested building

1. A cheaper apply thread, starting with `SharedTable`. Compare it with `2cf3cc5` on one machine.
2. Then a cheaper `Tier.index`, and a cure for the stalls during snapshots.
3. Aims for separate machines as multiples of the floor, which here misses the 100 ms of ten times.
4. Larger receive buffers in the simulated switch.
5. For the median, at most no gathering and markers only from touched shards. Do not build pipelined bundles or early groups for these machines.

## 0.3.0 on 1,000 machines

One run of each, with `tools/fleet`, default settings, TLS between controllers and no start-up caches. Switches are simulated, about 100 on each
machine of one core. Controllers have 4 cores, but input controllers and generators have 8 in the larger run. The network is a user-space
tunnel. Times are read at the client, so they include the confirmation's way back.

```sh
tools/fleet plan --generators 1 --logical 3 --chassis 8 --switches 4000 HOST...       # 55 hosts
tools/fleet load -- --wait --seed 7341 --warm-up 30s --duration 100s
tools/fleet plan --generators 2 --logical 4 --chassis 48 --switches 100000 HOST...    # 1,000 hosts
tools/fleet load -- --rate 4000 --sample 0.1 --seed 5519 --warm-up 25s --duration 200s --retry-for 3m
```

| | 55 machines | **1,000 machines** |
| --- | --- | --- |
| switches; rules; changes a second | 4,000; 3.6 million; 2,000 | 100,000; 88.9 million; 4,000 |
| calm: install p50 / p99 / worst, ms | 24 / 70 / 318 | 151 / 481 / 956 |
| calm: acknowledge p50 / p99, ms | not sampled | 14.5 / 337 |
| the leader, a logical and a chassis controller lose power, and return: p99; worst, ms | 455; 817 | 553; 1,097 |
| one of each is paused for the last 8 s of the load: p99; worst, ms | | 743; 1,158 |
| UDP round trip, generator to input: p50 / p99, ms | 1.8 / 4.0 | 2.3 / 6.3 |
| the same, logical to chassis: p50 / p90 / p99 | 2.4 / 5.5 / 9.2 | 7.1 / 54 / 102 |
| the same, chassis to switches | 2.3 / 5.8 / 11.4 | 4.6 / 53 / 113 |
| a change's mean time to its commit; the log's own commit, ms | 6.7; 3.3 | 16.7; 4.8 |
| calm: bundles a second; of those, overtaken | 75,900; 2 | 158,500; 2,400 |
| "the twin is not fit", in the logs | 1,847 in all | 12,665 in 80 calm seconds |
| cores of an input, a logical, a chassis controller | 0.9, 0.3, 0.7 | 1.6, 0.5, 0.55 |
| their peak resident GB | 0.8, 0.5, 0.7 | 5.6, 1.8, 1.2 |
| ready again after power loss: input, logical, chassis, s | 8.3, 2.5, 2.8 | 41, 11, 8.4 |
| checked, and passed | 9.6 million bundles on all switches; 264,589 changes | 36.4 million bundles on all switches; 980,628 changes |

### Reading

- **Every promise held on 1,000 machines.** No wait ran out, and the only elections were the two faults'.
- **There the network sets most of the time.** A tenth of all round trips to or from a chassis controller took over 50 ms, at every node alike,
  and still about 30 ms once the load had ended. A change waits for the slowest of 42 switches, after the slowest of four logical shards.
  So only a floor that runs on the same machines can say what is Tern's. The runs above have one at the smaller sizes.
- **On 55 machines the median is about ten round trips.** The floor needs six.
- **Jitter makes twins flap,** 160 times a second, each with a line in the log.
- **The input layer stalls.** The worst calm acknowledgement took 781 ms, in the seconds when the leader's heap grew from 4.8 to 5.6 GB.
  In a later stretch their p99 was 36 ms.
- Bundles a second are those of 4,000 changes. 20,000 a second has not been run at this size.

### Running it

- 1,000 machines took 11 minutes to come up, and 8 more to register the switches, make the tenants and run the load.
- A machine of one core is too small for the check. Each packed its logs into one file and served it, and each chassis machine fetched a share of 2,100
  logs, in under 10 s. The machines of switches were then given up, and the check took about 5 minutes. `tools/fleet check --on-chassis` now does this.
