# Making a group cheap, and resting less

## Problem

In 0.3.0 a group cost 3.3 ms of CPU in the input layer, 6 messages to the logical layer and 18 to the chassis layer. So the leader rested
2 ms between groups, which was 1.3 ms of a median of 4.4. Three chassis nodes also reported to three input controllers every millisecond,
whether or not anybody waited.

## Method

The host's speed moved by a third within minutes, so the variants took turns of one second within one run of `tern bench` at full size,
five turns each, on a 32-core virtual machine. `experiments/groups/` has the scripts. The chassis layer was still that of 0.3.0, and the
checker passed. Other tenants of the host took 1.3 cores on average, in bursts. That makes **the times good only to about 0.6 ms**: the
first two rows are the same program. Cores are good to 0.05, and leave out collectors and compilers.

| With a rest of 0.5 ms | p50, ms | Input cores | Logical cores |
| --- | --- | --- | --- |
| everything, twice | 4.2, 3.9 | 2.85, 2.84 | 0.66, 0.60 |
| without appending on the Raft loop | 4.8 | 2.97 | 0.62 |
| with every commit announced | 5.1 | 2.94 | 0.64 |
| with a marker from every shard | 5.5 | 2.80 | 0.72 |
| with prompt standbys | 4.5 | 2.85 | 0.77 |
| with a report every millisecond | 4.2 | 3.04 | 0.64 |

With every commit announced, and with all markers, the turns were slow in stages that those variants do not touch, so most of that is the host. Appending directly
did show in its own stage: the commit took 1.1 ms in place of 1.5.

| Rest | p50, ms | Of that, waiting for an entry | Input cores |
| --- | --- | --- | --- |
| 2 ms | 5.3 | 1.43 | 2.37 |
| 0.8 ms | 4.0 | 0.66 | 2.70 |
| **0.5 ms** | 4.2, 3.9 | 0.54, 0.51 | 2.85, 2.84 |
| 0.3 ms | 4.5 | 0.56 | 2.93 |
| none | 4.0 | 0.46 | 2.85 |
| none, one group in flight | 4.5 | 0.77 | 2.75 |
| none, four in flight | 4.0 | 0.31, and 0.2 more in the commit | 2.94 |

Below 0.5 ms the two groups in flight set the pace, and with more of them an entry only waits for the disk instead. The floor, on the
same host a minute later, had a p50 of 1.6 ms on 1.2 and 0.3 cores.

## The changes

**Idle shards owe no marker.** With each write, an input controller names every logical shard's last group with records. A shard passes
that on unchanged, and a chassis node turns it into the empty marker that the idle shard would have sent. So the proof of completeness is
the old one, in the old code: such a marker counts only once the stream is whole through the group that it names. Idle shards still get a
marker every 10 ms, so nothing depends on the word arriving. A chassis node whose file lists the shards in another order did no harm
before, and would now have skipped real records. So a stream takes the word only if its own sender has said which shard it is.

**Standbys work in batches.** 0.3.0 rejected this, because a late standby no longer hides a slow first replica. Now the chassis node
decides: it tells the second replica that it may relax, and takes that back when the first lacks what the second sent 5 ms ago, or loses
its link. The replica passes the wish up. A paused first replica delays changes by up to 10 ms, for at most 20 ms. After a restart the
standby stays prompt for 30 s, since the first replica's code is not yet compiled.

**Reports on demand.** An input controller tells the chassis nodes how far somebody waits, and they report at the old pace only until
they have passed that group. The first version gained nothing, because admission followed changes with the same call as clients.

**No hand-over for an append.** JRaft wakes one thread to gather tasks and one for each follower, which then wake the Raft loop again.
The loop now does both steps itself, through reflection and a pool that keeps the jobs of an append on the caller's thread.

**Entries carry commits.** Under load the next entry follows within a millisecond and names the commit anyway. That spares two messages
and about five wake-ups a group. A client of a follower can hear of its change up to 2 ms later; no switch does.

**Followers publish every 20 ms,** and no longer wake their loop for each group. This was not measured by itself.

**`Tier.index`** keeps its bits in one array. Reading reports at ten times the size, in a small benchmark on busy cores, took 7.2 µs a
change in place of 8.3. That is not enough: on 143 machines at ten times, with 5% of the changes waited for, it was
still 39% of a thread that was 70% busy. Reports that name only the awaited tenants would remove it, and were not built.

## Together with the other layers' changes

One run each, of 20 s at full size, with stamps. The floor is from another host of the same kind, and 0.3.0 was not run beside them.

| | p50 / p99 / worst, ms | Cores: input, logical, chassis |
| --- | --- | --- |
| the floor | 1.6 / 7.6 | 1.2, 0.3, 2.7 |
| before this work, on a host that lost 0.9 cores | 6.0 / 17.1 / 34 | 3.5, 0.9, 5.4 |
| calm | 2.8 / 9.2 / 22 | 2.9, 0.8, 4.8 |
| calm, with huge pages for code and compilers at a low priority | 2.8 / 9.1 / 20 | 2.9, 0.8, 4.9 |
| one controller of each layer killed | 4.1 / 55 / 173 | |
| the same with those options, on a host that lost 1.7 cores | 7.2 / 79 / 211 | |
| one of each layer paused, with the earlier chassis layer | 4.5 / 84 / 222 | |

The options gained nothing, and were dropped. In the run with kills, the p99 of the six seconds after the three nodes came back was 28 to 70 ms,
so their return costs more changes their time than their loss does.

**At 20,000 changes a second, from a cold start, that same build collapsed.** The median install took 35 s, most of it in the chassis layer, and the checker failed.
A smaller overload showed compilers at a sixth of all CPU, and costs that grow with the backlog in the chassis layer's reports and in admission.

## Where a median change's time goes

In µs, from stamps in the run with turns.

| Step | | Step | |
| --- | --- | --- | --- |
| sent, until parsed | 400 | applying | 190 |
| to the leader, and its rest | 510 | to the publishing loop | 61 |
| forming and sending the entry | 80 | to the logical replica | 127 |
| to a follower's disk thread | 125 | compiling | 99 |
| its write and sync | 391 | writing to three chassis nodes | 65 |
| its answer, back on the leader | 190 | until whole at the last of them | 370 |
| to the apply thread | 79 | | |

## What did not help

| Idea | Result |
| --- | --- |
| Lightening the compiler | Its profile is flat: compiling is a third of a logical loop, and no method has 3%. A sorted map in the stream's history was the largest, and went |
| `O_DIRECT`, `O_DSYNC`, small pages in the spare segment | All within the noise of 90 to 140 µs of CPU for an append, in a small benchmark |
| Compiling three times earlier; 40 s of warm-up | The apply threads took 0.68 and 0.72 cores, against 0.73 |
| The JVM's default inlining, on one node of three | nothing |
| Applying on the publishing loop | Not built. It would save 61 µs, and needs JRaft's queue taken apart |
| Sending to one follower only, and to the other in batches | Not built. That follower's clients would wait, and a slow sync would no longer be hidden |

## Wrong guesses

I expected hand-overs to be most of a group's cost. They are about a third. The rest is ordinary code that runs cold: applying one change
takes about 110 µs of CPU in the cluster, and under 10 in a tight loop, with the same flat profile. Even 13 changes in a group cost 78 µs each.
A thread that sleeps a millisecond on this machine wakes to empty caches, so its cost follows the amount of code that it touches. That is why the
input layer still takes more than twice the floor's cores.
