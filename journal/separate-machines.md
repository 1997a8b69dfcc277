# Takeovers on separate machines, and the switches that starved

## The problem

At 100,000 switches on 40 machines, `d01a660` judged its twins unfit 16 times a second with no fault, and its median was 1.2 s.
[Takeovers](takeovers.md) cured that on one machine. These runs asked whether it holds on many, and found two faults that one machine had not shown.

## Method

`tools/fleet`, with default settings and TLS between controllers. The machines are virtual, and their network is a user-space tunnel on their own cores,
whose round trip moved between 2 and 6 ms within the hour. So only runs next to each other compare, and each figure is one run.
Times are read at the client, from when a change was due, and a wait ends at 10 s.

```sh
tools/fleet plan --generators 2 --chassis 15 --switches 100000 HOST...     # 31 chassis controllers on 74 hosts
tools/fleet load -- --rate 4000 --sample 0.1 --warm-up 25s --duration 120s --retry-for 3m
tools/fleet plan HOST...; tools/fleet load -- --wait --warm-up 30s --duration 30s     # 25 hosts
```

All machines have 4 cores, but at 100,000 switches the input controllers and generators have 8. A failure cuts the power of the leader, a logical
and a chassis controller within a second, and starts them 12 s later.

## 4,000 switches on 25 machines

In the order run. UDP is the median round trip from a chassis controller to a machine of switches.

| commit | condition | UDP, ms | p50 / p99, ms | checked |
| --- | --- | --- | --- | --- |
| 0.2.0 | calm | 2.1 | 21 / 44 | everything |
| `48a79a3` | calm | 2.0 | 27 / 65 | the client's record |
| | one chassis controller 25 ms away | 2.5 | 26 / 57 | |
| | 0.1% of packets lost | 2.0 | 21 / 60 | |
| `638e786` | calm | 2.7 | 26 / 54 | no |
| 0.2.0 | calm | 3.7 | 44 / 83 | no |
| `638e786` | groups 4 ms apart | 3.8 | 36 / 65 | no |
| `0458d00` | calm | 2.6 | 23 / 46 | everything |
| | one chassis controller 25 ms away | 3.0 | 25 / 67 | |
| | 0.1% of packets lost | 2.7 | 24 / 55 | |
| | 18 s with the failure; worst 700 ms | 2.6 | 29 / 527 | |

A bundle's mean time at the chassis controller halves with one trip. The rest is the network: a change still makes five and a half round trips,
and waits for the slowest of its switches. With trips of 2 ms, a median of 8 ms is out of reach.

## 100,000 switches

| commit; machines | stretch | p50 / p99 / worst, ms | waits that ran out; 429s, of a tenth of the changes | worst UDP, ms |
| --- | --- | --- | --- | --- |
| `0b37726`; 40 | calm, 35 s | 38 / 721 / 859 | 0; 0 | 88 |
| | a minute with the failure | 50 / 2,110 / 3,364 | 0; 5,062 | 2,016 |
| `638e786`; 40 | calm, 50 s | 61 / 3,447 / 6,014 | 0; 13,433 | 1,824 |
| `c75837a`; 74 | calm, 65 s | 50 / 2,679 / 4,242 | 0; 7,229 | 992 |
| | its first 44 s | 48 / 132 / 403 | 0; 0 | under 150 |
| | the 47 s after the failure | 53 / 1,228 / 2,203 | 0; 2,542 | 640 |
| | the first 35 s of those | 52 / 430 / 815 | 0; 0 | under 150 |
| `0c17c62`; 40 | calm, 25 s | 66 / 1,870 / 3,133 | 0; 4,356 | 1,309 |
| | one machine of switches 800 ms away | 9,932 / 20,361 / 21,886 | 418; 115,971 | |
| `37db40a`; 40 | calm, 41 s | 90 / 9,816 / 10,042 | 154; 0 | 2,020 |
| | a minute with the failure | 77 / 10,011 / 10,183 | 498; 0 | 2,971 |
| | one machine 800 ms away | 118 / 10,021 / 10,059 | 1,810; 0 | |
| `0458d00`; 40 | calm, 38 s | 66 / 3,451 / 8,476 | 0; 0 | 2,861 |
| | a minute with the failure | 69 / 3,220 / 7,573 | 0; 0 | 2,994 |
| | one machine 800 ms away | 147 / 4,328 / 10,020 | 12; 0 | |
| | 10,000 a second, no retries, 45 s with the failure | 464 / 4,487 / 9,162 | 0; 7,604 | 466 |

On 74 machines all 23 million bundles and both clients' records passed the checker. In the first run of `0458d00`, the 82,353 switches whose check was
awaited all passed, and the clients' records **failed** on delay for the 12 waits. The other runs were not checked. The first row's
times took a change's last answer, not its first 200, and so may be high. One more run was thrown away, as an earlier one still held its ports.

At 10,000 a second the cluster saved 8,570 and refused the rest, so that was 1.2 times its capacity and not the twice that was wanted. From its
sending, the slowest sampled change took 5.6 s. Counting the generator's waits for earlier changes to the same resource, the slowest answer took 15.7 s.

The loop is gone. In calm, 0.5% of bundles were overtaken on 40 machines where 10% had been, and under 0.01% on 74. In the two runs whose logs
were read, the only election was the failure's.

## The tail was a machine of switches

The stalls looked like the input controllers' heaps growing. But one with a fixed heap, touched at start, stalled at the same seconds as the others.
The probe showed the cause: round trips from nearly every chassis controller rose to between 0.5 and 3 s for one probe in 17, or in 35,
which is one machine of switches. Whether Tern's own packets, echoes included, push that tunnel over was not found out. Tern made it worse in two ways,
and a delay of 800 ms on one machine showed both at will.

**Everybody was refused.** A slow switch looks well for a moment after each answer, while its updates are old. Among thousands, one always does, so the
oldest update that "waits for the controller" was always old. The first cure, leaving out a switch whose last answer was late, failed in the simulation,
since the twins traded such switches and each started afresh. Now a switch counts only once it has had no bundle out for two ticks.

**The slow switches starved.** With the refusals gone, waits ran out even in calm: the 429s had been hiding it. A job that passes the takeover time
hands the switch to the twin, whose first job passes it too. Each trade voids the other's knowledge, and after a second both must read the whole table,
which adds to the congestion. In the simulation, a quarter of the switches 400 ms away fell behind without end. Now a late answer gives the next job three times
as long, up to 6 s, and that halves with each quick answer.

| the simulated switches' lag, s | 400 ms away | 800 | 1,500 |
| --- | --- | --- | --- |
| before, after 20 s | 11.4 | 13.4 | not run |
| up to 4 s more, after 20 s | 0.4 | 0.8 | 19.8 |
| and a late resync gives up its place as before | 0.4 | 0.8 | 8.2 |
| and up to 6 s, which three round trips fit in; worst, then settled | 1.8, 0.4 | 2.8, 0.8 | 7.0, 1.4 |

The price: if a switch was slow, and its driver alone is then cut off from it, the twin waits up to 6 s and not 0.1.

## What is left

- The first trade still happens, and costs a slow switch several seconds. Twelve sampled waits ran out during the delay.
- An input controller peaks at 5.0 to 5.7 GB. After a power loss it was ready in 23 to 38 s: 9 s to load its snapshot, and the rest to catch up under load.
- Bundles a second did not fall, and the `installs` thread still takes 0.35 to 0.55 cores.

## Faults with tools/fleet

[The manual](../docs/testing.md#on-several-machines) has the steps of a calm run.

| During a load | Steps |
| --- | --- |
| A zone fails, and returns | `crash --only zone-1`, then `start --only zone-1`. Give the load `--wait-reachable` |
| All controllers do | the same with `--only input,logical,chassis`. Give the load `--outages` and a long `--retry-for` |
| A logical or chassis controller's machine is gone | `replace OLD_HOST NEW_HOST`, on the new host too |
| The load has a giant tenant | make the plan with `--shared-rules` |
| Controllers are profiled | `profile` |

Cuts and true losses of power must come from outside. While Tern is stopped, `python3 tools/fleet floor -- --turn 30 --rounds 1` runs the floor on the same hosts. End it with `stop`.

`report --fault FROM:BACK:TO` also prints the slowest change of a fault, and how soon after it the backlog was gone and all switches were current.

`check` needs only the generators and the hosts of switches. Each host of switches compiles one stretch of the record with `tern check --forecast`. They swap the results, and each judges its own logs.
