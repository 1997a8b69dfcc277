# A fair race against OVN

## The question for separate machines

On one machine of 32 cores, only 20 hypervisors can each have a core, and no tenant of the first race spanned over four. How do the two compare
when tenants span up to 100 hypervisors, each with a core of its own, and where does Tern's time go then? That takes 100 machines of one core, three for the
controllers and a client. The rows for 20 hypervisors run there too, since the one machine at hand had a load average of 60 to 150.

[The manual](../docs/ovn.md) has the method and the result. [The earlier comparison](ovn.md) starved OVN's agents on shared cores, and stopped the two clocks at different places.

## The tool

Every host works out the whole run from the seed, and does its own share on time. So no message from the client lies on the timed path, and hosts share only a clock.

A first rule that names the port's MAC is easy to see, but OVN writes that before it knows where the port is. So `tools/race` follows the rules from the MAC to an interface or a tunnel.
It reports both times, as *named* and *reachable*. By *named*, Tern's leads in p50 and p99 are 4.3 and 6.5 among narrow tenants, and 4.0 and 5.7 among wide ones.

Three mistakes showed only on the machines:

- A run's first hosts met at the clock of the run before, which was still answering.
- At 8,000 changes a second, new ports overtook deletions, and a subnet ran full.
- The client sent those again under the same idempotency key, and so got the same refusal for ever. That spoils two runs' last rows below, and was mended afterwards.

One doubt is left. A switch is held to a tenant's rules whenever the workload has a port of it there. In an overload, ports may move on before OVN has bound them, and then that switch never gets the rules.
That may explain some of its missing ports from 2,000 changes a second on. It decides no highest rate: at 1,000, `up` was over 1 s too.

## Being fair to OVN

Single runs, on the machines that later ran the wide tenants. Times are p50 / p99 until reachable, in ms. A dash is over 3 s.

| `ovn-controller` connects to | `ovn-monitor-all` | 20 narrow: 200/s | 1,000/s | agent's CPU at 200/s, % | 100 wide: 50/s | 200/s |
| --- | --- | --- | --- | --- | --- | --- |
| any member | no | 168 / 2,132 | 745 / - | 28 | 75 / 385 | 2,629 / - |
| any member | yes | 77 / 835 | not run | 38 | **66 / 326** | 1,326 / - |
| the leader | no | 56 / 173 | 356 / 607 | 31 | 94 / 548 | - / - |
| the leader | yes | **49 / 125** | 332 / 939 | 37 | 110 / 365 | 2,994 / - |

OVN got the settings in bold. Its leader refuses a follower's transaction if another came first, as its log says, so across a network a claim can lose to `ovn-northd` many times over.
With 100 hypervisors on the leader alone, everything waited while no process was busy. The cause was not found, and may be the tunnels.

After a leader's death, `ovn-northd` tries each member once and then backs off for 1, 2, 4 and 8 s. It has no setting for that, but its free tries are as many as its list is long. So the list is repeated 1,500 times.
What remains is the random part of the election, and the hypervisors' reconnecting. At 200 changes a second the slowest port took 5.2 s with a timer of 100 ms and 7.7 s with 300, but OVN was near its limit there. So the leader dies at 50.

## What was mended in Tern

| Cause | How it showed | Mend |
| --- | --- | --- |
| The leader saved ports' `up` once in 10 ms at most | `up` came 16 ms after reachable | Up to eight small commands in that time, with the same bound on seats |
| A seat counted only once its switch had confirmed all later ones | At 4,000/s, `up` had a p99 of 1,329 ms against 515 for reachable. Afterwards: 395 against 380 | Each seat waits for its own group |
| The agent read eight tables again whenever a port's rule came or went, and mapped nothing meanwhile | Reading and decoding those was about a fifth of its CPU | It reads them only while a strange device needs them |
| The agent decoded and encoded every entry at each look, several times for one plugging | About a tenth of its CPU | `RoundCache` |
| A new leader left what it had heard as a follower for 0.5 s | In two of six deaths, a port from just before was up after 509 and 561 ms, though reachable within 165 | It records that at once. This came after the race |

The first four were measured only together: on 20 hypervisors at 200 changes a second, in three alternating runs. The control was commit `993f1f95`, which also lacks some unrelated changes.

| | Before | After |
| --- | --- | --- |
| Agent, % of a core | 6.7 | 4.9 |
| `ovs-vswitchd` | 6.2 | 6.0 |
| p50 of `up`, less that of reachable, ms | 22, 15, 24 | 15, 18, 13 |
| p99 of `up`, ms | 104, 61, 107 | 78, 118, 76 |
| Input controllers' cores | 1.66 | 1.71 |

The gain in CPU is certain. That in time is within the network's changes from run to run, and the second pair went the other way.

Not built:

- **No echo before a word is saved,** if the replica has answered one since the record last changed. It would save one round trip of 2 ms, but that echo guards against late words.
- **Reading the map from the monitor's notice,** without a dump. That is another round trip, but the chassis controller would need a second way to learn the map.
- **Not monitoring the version rule while its reading rests.** That would spare the agent a wake-up for each bundle, and cost the switch two messages in 100 ms.

A wrong guess: that the agent's collections made its tail. They took 0.4 to 1.6 ms.

## Where the rest goes

Medians among narrow tenants, at 200 changes a second. The stages are differences between medians, so they are rough. A one-way trip took about 0.95 ms at best.

| Until | ms | Of that, this stage | One-way trips | They alone take |
| --- | --- | --- | --- | --- |
| the client hears that a change is saved | 7.4 | 7.4 | 4, and a sync | 3.8 |
| a typical switch has the rule | 11.6 | 4.2 | 2 more, at most | 1.9 |
| the last of four has it | 14.4 | 2.8 | | |
| the agent has mapped the interface too | 14.9 | 0.5 | | |
| the client hears `up` | 30.3 | 15.4 | 9, and a sync: the notice, the map's dump, the report, the echo, the commit and the answer | 8.6 |

So about half of either time is the network's. A tenth of OVN's would be 9 ms for reachable and 13 for `up`, and the trips alone take 5.7 and 14.
The rest was not split further. Among wide tenants a typical switch has the rule after 9.7 ms, the last after 14.4, and the map is there after 17.5:
an agent that maps a port every few seconds probably still interprets its code.

Of a hypervisor's 11.8% of a core, `ovs-vswitchd` takes 6.0 and its database 0.8. A tenth of OVN's 40% is less than those two, so no agent could reach it.
In a profile before the mends, OpenFlow messages were a fifth of `ovs-vswitchd`'s time, and half of that was dumps. The rest was plugging, and what its main loop does at each turn.

## Every run

Each cell has the three seeds' runs. Times are p50 / p99 in ms, and a dash is over 3 s. The first row is the warm-up. A run ended once its median for `up` passed 1 s.

**20 hypervisors, narrow tenants, seeds 6211 to 6213**

| Changes a second | Tern: reachable | OVN: reachable | Tern: up | OVN: up |
| --- | --- | --- | --- | --- |
| 500 | 31 / 155; 36 / 388; 19 / 317 | 229 / 585; 346 / 609; 302 / 705 | 72 / 301; 80 / 501; 36 / 362 | 305 / 692; 508 / 756; 411 / 871 |
| 200 | 15 / 56; 18 / 94; 14 / 60 | 82 / 315; 91 / 384; 105 / 356 | 30 / 78; 36 / 118; 27 / 76 | 118 / 393; 134 / 525; 153 / 479 |
| 500 | 18 / 70; 29 / 163; 16 / 148 | 572 / 1,024; 249 / 528; 283 / 571 | 39 / 108; 56 / 197; 31 / 209 | 866 / 1,214; 367 / 615; 395 / 783 |
| 1,000 | 18 / 113; 34 / 175; 19 / 108 | 582 / 1,273; 484 / 1,220; 454 / 1,579 | 35 / 176; 62 / 196; 34 / 122 | 815 / 1,584; 649 / 1,171; 508 / 2,092 |
| 2,000 | 26 / 276; 40 / 412; 43 / 468 | 745 / -; 657 / -; 818 / - | 50 / 297; 69 / 433; 65 / 482 | 998 / -; 746 / -; 906 / - |
| 4,000 | 66 / 805; 75 / 557; 144 / 584 | 1,196 / -; 954 / -; 1,818 / - | 104 / 829; 108 / 574; 172 / 600 | 1,077 / -; 979 / -; 1,129 / - |
| 6,000 | 145 / 886; 143 / 604; 272 / 1,266 | ended; 1,252 / -; ended | 195 / 921; 193 / 644; 354 / 1,286 | ended; 1,258 / -; ended |
| 8,000 | 316 / 1,151; 276 / 1,825; 438 / 2,138 |  | 392 / 1,261; 356 / 1,868; 585 / 2,237 |  |
| 50, and the leader dies: the slowest | 164; 142; 308 | 1,510; 1,605; 1,003 | 509; 157; 417 | 1,954; 1,613; 1,433 |

**100 hypervisors, wide tenants, seeds 6201 to 6203**

| Changes a second | Tern: reachable | OVN: reachable | Tern: up | OVN: up |
| --- | --- | --- | --- | --- |
| 100 | 22 / 97; 21 / 73; 23 / 136 | 248 / -; 186 / 2,019; 209 / 2,843 | 37 / 129; 33 / 92; 38 / 189 | 131 / -; 130 / 2,497; 132 / - |
| 50 | 18 / 72; 16 / 52; 19 / 50 | 80 / 446; 70 / 288; 75 / 353 | 29 / 104; 28 / 62; 33 / 83 | 85 / 616; 75 / 237; 73 / 283 |
| 100 | 21 / 52; 17 / 116; 24 / 81 | 194 / 749; 124 / 589; 214 / 2,272 | 39 / 86; 28 / 122; 47 / 135 | 165 / 864; 114 / 835; 193 / 2,149 |
| 200 | 18 / 69; 26 / 70; 24 / 70 | 733 / -; 2,286 / -; 2,504 / - | 31 / 85; 51 / 113; 46 / 109 | 268 / -; 488 / -; 2,351 / - |
| 500 | 23 / 86; 17 / 72; 35 / 95 | - / -; - / -; ended | 43 / 102; 31 / 89; 73 / 158 | 2,603 / -; - / -; ended |
| 1,000 | 33 / 84; 26 / 73; 42 / 107 |  | 67 / 127; 49 / 94; 83 / 188 |  |
| 2,000 | 43 / 155; 31 / 80; 60 / 198 |  | 87 / 220; 61 / 114; 112 / 269 |  |
| 4,000 | 84 / 468; 69 / 409; 72 / 934 |  | 154 / 560; 111 / 489; 115 / 1,262 |  |
| 8,000 | 495 / 1,436; 530 / 1,216; 620 / 1,620 |  | 780 / 1,898; 812 / 1,553; 883 / 2,195 |  |
| 50, and the leader dies: the slowest | 135; 142; 155 | 1,844; 1,012; 2,104 | 160; 163; 561 | 1,687; 1,064; 2,087 |

Only one step left a table wrong: OVN's first run of wide tenants at 500 a second, for two ports. It may still have been catching up.

**One shared machine of 32 cores,** with a load average of 57 to 75 from other work: one run each on 20 hypervisors, before the mends, with OVN on any member and no `ovn-monitor-all`.

| | Tern | OVN |
| --- | --- | --- |
| 200 a second: reachable | 16 / 86 | 50 / 233 |
| The same: up | 25 / 100 | 33 / 253 |
| The same: % of a hypervisor's core | 12.7 | 32.0 |
| 50 a second, and the leader dies: the slowest | 131 | 661 |

So with no network between the processes, Tern's lead in the median of `up` was only 1.3. No quiet machine was at hand to repeat that after the mends.
With four hypervisors and everything else on three busy cores, a cold Tern was slower than OVN: 38 ms against 26 until reachable.
