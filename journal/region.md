# The region on separate machines

The latest figures are those of [the fifth set](#the-fifth-set).

## The questions

A region has 15,000 switches and 500,000 ports, which become about 30 million rules. One 32-core machine holds only a part of it,
and its zones share one kernel, lose no unsynced write, and are no distance apart. So these need machines:

1. At 5,000 changes a second, with three zones 2 ms apart and TLS, how far is the p99 from the floor's on the same machines? And at 10 ms?
2. Do 20,000 changes a second pass for five minutes with no 429? If not, which thread is full?
3. When the leader's zone loses power, or is cut off, how long does the slowest change elsewhere take, with a third of the map healing under load?
4. When that zone returns, how long until its 5,000 switches are current?
5. What does it cost to lose a controller's machine for good, and to add another?
6. After all controllers have been without power for a minute, when do changes flow, and when is the backlog gone?
7. How long does one port's change take in a tenant of 100,000 ports on 5,000 switches?

The smallest set that answers them has 87 machines and 270 cores, for under an hour: 3 input controllers and 3 generators of 8 cores, 6 logical and
24 chassis controllers of 4, and 51 machines of 2 cores with 294 switches each. That is the sizing table's 9,000 bundles a second for a chassis controller.

The first set answered all but the last, whose code was not ready. A second set of the same size, for about 25 minutes, is for that one, and for two that the first raised:

8. Does the mended wait shorten the return from a total loss of power? The fault grows with the square of the size.
9. Do the heap's new aim and its huge pages remove the calm stalls, or add to them, on machines whose fresh memory is slow?

A third set asks the first seven again of the release's code. Its hosts of switches get four cores, since two were 81% busy at 20,000 changes a second, and 92% under the giant.

A fourth set asks of 0.8.0's code what the third missed or left out. It judges each change by the usual 10 s, outside the outage itself, and profiles every row.

10. Is calm's p99 within 1.5 times the floor's, and do 20,000 changes a second pass for five minutes with no 429?
11. Which is the highest rate that is installed within the bound for a minute, and which thread is then full? It should be 40,000. One machine's cores are full at half of that.
12. Do the cut's 7.3 s and the total loss's 28 s without a save come again? Neither has shown on one machine.

It has the third set's machines, and six generators for the higher rates: 90 machines and 396 cores. A fifth set repeats only the rows that miss, if their code has changed.

## Method

On one machine, a quarter of the region passed: 3,750 switches and 8.0 million rules, at a mean fan-out of 43. The machine was busy with other work, so its times say nothing, and no larger part was tried.
The steps were rehearsed on loopback addresses, and then on 13 small machines. There one core for 200 switches was full at 7,300 bundles a second, so the region's hosts of switches got two.

```sh
tools/fleet plan --shape region --zones 3 --generators 3 --logical 6 --chassis 24 HOST...      # D and E: --shared-rules
tools/fleet floor -- --warm-up 16 --turn 10 --rounds 2 --base rate=5000,drivers=2 --try rest=0 --try rest=4000
tools/fleet load -- --wait-reachable --outages --warm-up 45s --duration 1h --retry-for 5m      # A and C, ended by finish --now
tools/fleet load -- --rate 20000 --sample 0.05 --warm-up 30s --duration 300s --retry-for 3m    # B
tools/fleet load -- --wait --warm-up 45s --duration 180s --retry-for 3m --giant-ports 100000 --giant-switches 5000   # D
tools/fleet load -- ... --duration 150s --giant-rate 10 --giant-steps change,join,grow,delete  # E
```

Each run is a new cluster, with its own seed. Controllers had their start-up caches. The generators stood in no zone. The tunnel's least round trip is 2 ms, so zones got no added delay, and a zone's own hosts were no nearer.
A machine without power answers with resets, and one that is cut off is silent. Hosts took up to a third of a machine's time, and at moments half. A few controllers were profiled for 20 or 30 s of each run:
outside the calm stretches, but within the end of B, both returns from the total loss, and D's last seconds of changes.

| run | set; commit | what | changes | bundles checked |
| --- | --- | --- | --- | --- |
| A | first; `38b73791` | calm, 10 ms, and all faults | 4,720,106 | 151 million |
| B | first | 20,000 a second | 6,661,211 | 134 million |
| C | second; `bccb210a` | calm, the total loss and a cut | 1,852,816 | 52 million |
| D | second | the giant, at 100 a second | 1,164,099 | 65 million |
| E | second | the giant, at 10 a second | 1,027,426 | 43 million |

The checker passed all five, on all 15,000 switches.
A and C were checked with `--max-delay 3m`, since a minute without controllers breaks the usual bound. Their other times are below. Clocks differ, so `installed` was not judged.

## Figures

Times are p50 / p99 / worst, in ms at the client.

| | first set | second set | must; aim |
| --- | --- | --- | --- |
| floor, groups 4 ms apart | 39 / 111 before A; 38 / 94 after, and 36 / 105 with no rest | 34 / 75 before C | |
| calm | 77 / 1,118 / 2,284 in 65 s, with 643 429s; its first 50 s: 70 / 218 / 635 | 51 / 122 / 953 in 120 s | 1.75; 1.15 times |
| calm at 10 ms, for 40 s; the floor | 146 / 407 / 783; 68 / 129 | | |
| 20,000 a second | 182 / 972 / 2,607; 19,887 429s and 3,869 503s | | p99 500; 150 |
| the leader's zone without power for 60 s | 69 / 908 / 1,759 | | worst 3 s; 1 s |
| its return: all current; slowest change | 12.2 s; 3.9 s | | 60 s; 15 s |
| the leader's zone cut off, for 60 s and 20 s | 64 / 1,360 / 2,869; 2,831 429s | 64 / 2,078 / 2,826 | worst 3 s; 1 s |
| its return: all current; slowest change | 9.7 s; 4.5 s, and 1,464 429s | 5.8 s; 3.3 s | 60 s; 15 s |
| a chassis controller's machine destroyed, and a new node added | 79 / 283 / 689 | | worst 3 s; 1 s |
| the leader's machine destroyed, and back with an empty disk | 61 / 313 / 823 | | the same |
| all controllers back: first answer; all switches current; backlog gone | 14 s; 40 s; 59 s | 12 s; 30 s; 48 s | flow 30 s, gone 60 s; 10 s, 25 s |
| the giant, 100 changes a second | | 744 / 1,318 / 1,819 | p99 1 s; 250 ms |
| the giant, 10 a second | | 256 / 839 / 1,040 | the same |

The first answers after the total loss came before any chassis controller had loaded, so they are no flow. Thousands of changes a second were saved only from about 40 s in A, and about 25 s in C, going by samples 5 s apart.
A change at a zone's return waits for the returning switches, which is why those are the slowest.

The giant's billion rules took 59 and 66 s to write. It joined a switch in 0.6 and 0.9 s, grew by 20,000 ports in 10.5 s, and was deleted in 2.2 s.
Its subnet's move got a 413, for 28 million rules where 23 are allowed, which ended D's steps.

## The bottlenecks

**1. Every wait looked at every switch. Mended.** A chassis controller that has just started cannot tell whose changes a switch lacks, so it names any tenant. Each of up to 15,000 waits then tested each of 12,800
such switches against the log's departures, at every look. That was 83% of the samples of the `installs` thread, which was full for about 18 s. The reports that would have ended it could not get in,
and their TLS handshakes timed out. `BlindSwitches` now finds them by tenant. In C that path was 13%, and no handshake timed out. C also had other changes and other machines, so the 11 s gained are not this one's alone.

**2. The rest of a cold start is in series.** In C the input controllers had loaded their snapshots at 7 s, the logical shards were loaded at 10 s, and the chassis controllers at 20 s.
In A's like stretch, the logical threads were up to 86% busy sending snapshots, at 50 to 60 MB a second each, and two of the six nodes sent almost nothing. The backlog then drained at what the apply thread allows.
In C the leader twice asked to hand over, as one that had stopped applying, while it was loading its snapshot.

**3. Fresh memory, again.** A's calm stall came while the leader grew from 2.0 to 2.8 GB, and its minor collections from 170 to 900 ms. With the heap's new aim and huge pages, C had no such stall in 120 s, which is too short to prove it gone.
Their thread took 0.25 to 0.65 cores for 45 s after a restart, and a snapshot loaded in 5 s where A's took 2.5.

**4. A follower that falls behind refuses.** At 20,000 a second the leader's mean time to a commit was mostly 20 to 30 ms, and the slower follower's often 100 to 470, with its apply thread 70% busy. Every 429 that one generator got in the measured time came from a follower, in three short bursts.
Our reading of the code is that such a member counts its own changes as unsaved until it has applied them, so its window shuts, and its queue is taken for an overload. That is not yet reproduced on one machine.
The hosts of switches were also 81% busy, and a round trip to them had a p99 of 37 ms. No floor was run at this rate.

**5. Takeovers make large tables be read.** While the giant was written, shards changed hands about 400 times with no fault, and 500 to 800 switches were then listed, those that we saw as being checked. Under the giant's changes only two checks a second ended.
A switch took a mean of 57 ms, and a change, which waits for the slowest of 5,000, took 744. After the changes ended, the others' p99 was still 344 ms while the list drained.
We suspect the reads, and have not shown it. At 100 a second the giant also nearly doubles the bundles, to 371,000 a second, and `installs` was 70% busy.

**6. A silent zone.** An election took about 0.5 s. Most waiting changes were answered together 1.8 to 2.1 s after the cut, which fits a takeover and then the 1.2 s of silence that puts a switch out of reach. So these are times of answers, and the installs may be far earlier.
A member that is cut off takes requests for 9 s before it refuses.

**7. Healing takes many steps.** A zone's return made 66 maps in 40 s. A chassis node loaded up to three whole feeds in half a minute, and grew to 3.3 GB. The p99 was up to 1 s meanwhile.

## The third set

It ran `84de6830` on 372 cores, for 34 minutes. Time ran out, so 20,000 a second, the destroyed machine and the floor at 10 ms were not run, and zones stayed away for less long.

```sh
tools/fleet floor -- --warm-up 14 --turn 15 --rounds 2 --base rate=5000,drivers=2 --try rest=4000 --try rate=20000,rest=10000
tools/fleet load -- --wait-reachable --outages --seed 8101 --warm-up 40s --duration 1h --retry-for 5m                # F
tools/fleet load -- --wait --seed 8102 --warm-up 20s --duration 75s --retry-for 3m --giant-ports 100000 --giant-switches 5000   # G
```

The checker passed F's 3,917,785 changes and 124 million bundles with `--max-delay 3m`, and G's 527,004 and 33 million with the usual bound. The floor at 20,000 a second was 75 / 184 ms.
[The manual](../docs/scaling.md) has the figures. Since the second set, these were changed:

| Bottleneck | Change | In the third set |
| --- | --- | --- |
| the subnet's 413 | [A larger cluster takes more copies](large-tenant-above.md#the-limits) | It moved in 5.1 s |
| 2 | A logical replica serves four snapshots at once, and sends others to its twin. All had asked the one that was up first, so 7 threads of 12 did the work | Chassis controllers were ready 9 to 12 s after the logical ones, against 11 to 12. No clear gain |
| 5 | [An overflowed monitor no longer costs a reading](large-tenant-mesh.md#limits-that-broke). We had also overlooked that the hosts of switches were 92% busy | p99 389 ms against 1,318, on twice their cores, so the shares are not known |
| 6 | [Silent switches and members are found sooner](away-switches.md) | Worse: 7.3 s against 2.8 |
| 7 | [A zone's nodes are planned together](gentle-moves.md#a-zone-that-goes-and-comes) | p99 180 to 270 ms while the shards went back |
| zones 10 ms apart | [More groups in flight](batching.md#distant-members) | 109 / 239 ms against 146 / 407 |

### Where the missed rows' time went

**Calm, 1.79 times the floor.** These are means, beside a median of 53 ms and the floor's 43. The p99 of a round trip from an input to a logical machine was 34 ms, where the second set's was 8.5, and one logical machine lost 47% of its time to its host.

| Stage | ms |
| --- | --- |
| to the commit, of which the log's own is 3.7 | 11 |
| until the input controller hears that all switches have it, of which the chassis layer takes 6 | 31 |
| the commit that records this, taken to be like the first | 11 |

**The cut, 7.3 s.** The election ended within 0.9 s. For the next ten seconds a change's mean time to its commit was 200 to 400 ms, where calm's is 11, and only 4,300 to 6,100 were saved a second. So what had piled up hardly drained, and 29,452 answers were 429.
No thread of the two surviving members was over 70% busy. The new leader had started 41 s before, and the last shard had moved 3 s before. So the case is harder than the earlier sets', but a fault in the changes above is not ruled out.

**The total loss, 69 s.**

| From the start, s | |
| --- | --- |
| 0 to 8 | The input and logical controllers load |
| to 18 | The chassis controllers load. The first is ready at 15 |
| to about 45 | **Next to nothing is saved.** On both members that we looked at, the `installs` thread is full, and the count of lagging switches does not move |
| to 69 | The backlog drains, at up to 32,000 a second. One member is far behind, and answers 503 |

That thread was not profiled, and the stall has not been reproduced. It resembles the first bottleneck. In the second set all chassis controllers came up within 1.3 s, and now within 3.5.
So the limit on snapshots may have caused it, by leaving some shards away while thousands of waits are open. That is a guess.

## The check on many machines

The checker compiles each touched tenant after each group, at over a millisecond a change. Every host of switches meets every wide tenant, so each would have needed hours.

| option | |
| --- | --- |
| Each host checks its own logs, or the chassis hosts do | The compiling is repeated on each. Removed |
| Share the tenants | The eight widest are most of the work, and one tenant cannot be split. Not built |
| Check a sample of the groups | A weaker verdict. Not built |
| Share the groups | Each host replays up to its stretch, and compiles that for all switches. A table's digest is a sum, so the stretches join end to end. Chosen |

A and B were checked side by side in 7 minutes, on the 51 hosts of switches and the generators. The last stretch's host must replay everything, and sets that time.

## The fourth set

It ran `8e6c6517` for 54 minutes and 322 core-hours. Over a quarter of those were lost, as [told below](#what-went-wrong-in-the-running).
Its hosts were the worst so far. Half of the machines lost a quarter of their working time or more, and some lost two thirds. Which ones changed from minute to minute, so replacing them would not have helped.

```sh
tools/fleet floor -- --warm-up 12 --turn 15 --rounds 2 --base rate=5000,drivers=2 --try rest=4000
tools/fleet load -- --wait-reachable --outages --seed 9101 --warm-up 40s --duration 1h --retry-for 5m   # H: calm, two cuts, two losses
tools/fleet load -- --rate 20000 --sample 0.05 --seed 9102 --warm-up 30s --duration 300s --retry-for 3m  # I
tools/fleet load -- --rate 40000 --sample 0.02 --seed 9103 --warm-up 30s --duration 60s --retry-for 3m   # J
tools/fleet load -- --wait-reachable --seed 9104 --warm-up 30s --duration 1h --retry-for 3m              # K: two cuts, with the waits logged
tools/fleet check -- --away SWITCH,...=FROM:TO --outage FROM:TO
```

JFR sampled the input controllers, three logical and three chassis controllers every 10 ms throughout, but for the first loss. So no stall went unprofiled, and no profiler started within a measurement.

| Row | p50 / p99 / worst, ms | The fullest thread |
| --- | --- | --- |
| The floor at 5,000 a second, two minutes before H | 160 / 716 | |
| Calm, 110 s | 72 / 250 / 848 | `installs`, 0.47 |
| The floor at 20,000 | 470 / 6,202 | |
| 20,000 for five minutes | 148 / 855 / 2,102; no 429 | applying, 0.43 to 0.6; `installs`, 0.53 |
| 40,000 | Only 21,000 to 25,000 were saved, and changes waited up to two minutes | the leader's applying, 0.75, with 0.1 in pauses |
| Four cuts: slowest | 5.2, 5.1, 2.8 and 4.6 s; 1, 6,826, 0 and 0 429s | HTTP, 0.7 each, in the first |
| Their returns: slowest | 5.3, 3.8, 3.4 and 2.6 s; 29,016 429s in the first | |
| Two losses: first answer; backlog gone | 13 and 14 s; 35 and 37 s | `installs`, 0.95 for 3 s; then applying, 0.8 |

The floor was slower than Tern, so it timed a worse minute, and gives no ratio.
The checker passed I's 6,661,511 changes. In H's 2,848,893 it found no wrong rule or answer, but 42,654 changes over the bound, which runs from the restart after a loss. Nothing else in H took 6 s. J and K were not checked.

**20,000 a second.** The tail is one follower at a time. Applying costs 21 to 30 µs a change, and its profile is flat. When the host takes 40 to 50% of that machine, the follower falls up to a second behind, and its clients wait.
Of the 30 stretches of ten seconds, 17 had a p99 under 500 ms. Below the input layer no thread was over 0.32.

**40,000 a second.** A change took 0.6 to 1 s to its commit, so the generators sent it to further members, and answers of 200 were a quarter more than the changes. The lower layers had *less* to do than at 20,000, as groups were larger.

**The total loss.** The 28 s without a save did not come again. Logical controllers were ready after 5.5 s, input controllers after 6.5 to 8.6, and chassis controllers after 10 to 12.
The backlog then drained at 24,000 to 29,000 a second, with 35,000 429s. `installs` spent its time evenly on reports, waits and admission, so we changed nothing there.

### The cut

The tool that cuts takes 0.6 to 1.5 s to reach all machines, and that is in the figures. In the first and fourth cuts the generators still reached the zone.
The election took under a second, and the map's healing played no part. [Two other causes](away-switches.md#two-delays-that-only-the-region-showed) are mended. The 429s probably came from admission, which excused too few changes after a stall, and changed too.

### What went wrong in the running

- `finish` and `stop` were given as one command. Only generators wait in `finish`, so the controllers stopped under them, and one waited for ten minutes with all machines held.
- Two checks ran side by side, and five replays were killed for want of memory. Their half-written forecasts were handed on, and showed as wrong rules. `check` now hands on nothing then. Those replays were run again alone, and all logs judged anew.

## The fifth set

It ran `c7385a2f` on as many machines, for 241 core-hours, and repeated every row, since none had passed and the code of each had changed. The hosts were as bad, and the third input controller's was slower than the others'.
The commands were the fourth set's, with seeds 9201 to 9205: L had calm and three cuts, M calm and two losses, and N, O and P had 20,000, 30,000 and 40,000 a second. The returns from the losses were not profiled.

| Row | p50 / p99 / worst, ms | The fourth set |
| --- | --- | --- |
| The floor; then calm, for 90 s | 185 / 466; 105 / 315 / 903 | 160 / 716; 72 / 250 |
| The floor; then calm, for 55 s | 118 / 386; 102 / 347 / 1,007 | |
| 20,000 for five minutes | 222 / 787 / 1,512; no 429, and 13,600 503s | 148 / 855 / 2,102 |
| 30,000: saved a second; slowest answer | All; 2.9 to 8.3 s at five generators, and 24.6 s at the sixth | |
| 40,000: saved a second | 30,000 to 34,000; the slowest took 86 s | 21,000 to 25,000 |
| Three cuts: slowest; 429s | 2.4, 2.2 and 2.9 s; none | 5.2, 5.1, 2.8 and 4.6 s; up to 6,826 |
| Their returns | 3.3, 3.8 and 3.3 s; none | 2.6 to 5.3 s; up to 29,016 |
| Two losses: changes flow; backlog gone | 18 and 16 s; 46 and 49 s | 13 and 14 s; 35 and 37 s |
| Their 429s | 327,000 and 139,000 | 35,000 and 42,000 |

The sets had different machines, so a difference between them is no measure of the code. A cut's figure is for the changes that were answered before the zone came back. "Flow" is the thousandth answer here, and the first in the fourth set. They are about 2 s apart.

The checker passed L's 1,618,750 changes and N's 6,662,919. In M's 1,705,527 it found no wrong rule or answer, but 49,246 changes over the bound.
O could not be checked, since the generator's copy of the log had a gap, and P was not. L and N each drew about 200 429s while their tenants were made, before the warm-up.

**Calm** was 0.68 and 0.90 times the floor. That is no proof of being near a limit. The floor's median was three to four times what it was on the third set's machines, and it never passes a switch to a twin, so it may suffer more from one starved host. A rest of 12 ms did not help it: 126 / 714.

**A member that falls behind stays behind.** At 20,000 a second, the third input controller said for 220 s of the 300 that it was catching up, and the other two served. At 30,000 and 40,000 it did so throughout, with its apply thread at 0.9.
Admission goes by the members that serve, so the slowest is left out, and one more failure would then stop changes until it had caught up. That was not tried.
With it out of the way, the tail at 20,000 came from below: a mean of 148 ms from the commit to the install, with round trips of 70 ms at the p99, and no thread there over 0.32.

**The highest rate** is the apply thread's, at 0.75 to 0.85 with a tenth in pauses. `installs` and each HTTP thread are at 0.55 to 0.7, so they come next.
At 30,000, the sixth generator began 17 s after the others, and its delay was in its own sending. So all six sent together for only 40 s of the measured minute, and that rate is not shown to hold.

**The total loss got worse.** Chassis controllers were ready after 12 to 17.5 s. The backlog drained at 14,000 to 25,000 a second, with no thread over 0.8, and the third member took 52 s to catch up after the second loss.
Nearly all the 429s said that too many changes had yet to reach the switches, although admission's limit was mostly the log's. They were three to nine times as many as before [one verdict ended every wait](one-verdict.md), and each is sent again.
We do not know how much of the 11 s is that, and how much the machines. Both releases should play this backlog on the same machines.
