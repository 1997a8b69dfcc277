# Scaling out

The bottlenecks in the order they appeared, from 25 machines to 163. The machines and the current
figures are in [figures-0.2.0.md](figures-0.2.0.md#scaling). Each figure here is one run, on hosts that other work
shares.

## 1. The network, not the controllers

The first full-size run gave p50 39 ms and p99 110 ms, with no thread over a quarter busy. A barrier
took 4.4 ms where an idle round trip took 1.5, and a bundle needs two. The tunnel and kernel used twice
the CPU of the controller beside them. So machines were sized by packets: about 8,000 bundles a second
for 4 cores.

## 2. Two cores are too few to start on

The shard curve was first tried on 2-core nodes, to make the shards the limit. With two shards it
collapsed at 1,000 changes a second, with waits timing out at 10 s. The JIT compiler took 0.4 cores and
the host another 0.3. Barriers passed the takeover time, each twin stepped in for the other, and up to
three quarters of the bundles in an interval were overtaken. The curve was run on 4 cores. The same
collapse shows there with two shards at 8,000 a second, where bundles fell from 47,000 to 14,000 a
second. That build had no [window on bundles](bundle-window.md), and the curve was not repeated with
one.

## 3. One HTTP thread, and one generator thread

At ten times the size, both stood at 90% or more. Their defaults had been chosen on a 32-core machine.
The API now takes a thread for every four cores, and the generator one for every 3,000 changes a second.

## 4. The apply thread

The guess was that markers would stop the design, with 2,880 links from logical to chassis replicas.
They did not: groups paced at 5 ms give 273,000 to 474,000 markers a second beside 3.8 million records,
and a logical controller uses half a core. Confirmations take 0.4 cores of an input controller. No
alternative to all-to-all links was needed, so none was built.

The limit was the state machine: over 90% of one thread, and about 40 µs a change. The profile is flat
and mostly cache misses.

| tried | the state machine alone, µs a change | on 159 machines |
| --- | --- | --- |
| as it was, with ZGC | 32 to 37 | still behind when it was stopped |
| huge pages | with G1: 23 to 29 without, 16 to 24 with | with ZGC no gain: p99 of all answers 1,100 ms |
| names in hash tables only, sorted when listed | 27 to 32, beside the first row | thread 70% busy; p99 of all answers 160 ms in one run, 1,300 ms in the next |
| generational Shenandoah, with huge pages | 18 to 26, beside ZGC's 21 to 34 | thread about as busy, but no stall; p99 of all answers 185 ms |

Dropping the sorted maps is kept. It makes a page of a list cost a scan of that kind's names, and a
missing name gets no suggestion among more than 1,000.

The stall under ZGC was not explained then: a run with logging showed only one safepoint of 180 ms.
Capturing the state for a snapshot was later found to hold every safepoint for up to 178 ms, and was
fixed. The next step was expected to be checking changes on several threads. It was not needed: [fewer
cache misses](apply-thread.md) brought the thread to 28 µs a change on these machines and 57% busy, or
22 µs with Shenandoah on huge pages.

## 5. The slowest machine

At ten times the size, the input controllers' metric gave a mean of 170 to 230 ms from commit to
confirmation, while a chassis shard's own mean was 30 ms. The suspects were in the product: the pacing
of reports, the loop that reads them, a tenant that is always in flight, and the wait for the slowest
logical stream.

To find out, a [patch](../experiments/trace-groups.patch) logged the time at which every 16th or 32nd
group passed each point on every node. A UDP probe beside the load measured round trips, and gave each
clock's offset from its quickest exchange in ten seconds. The medians, in ms after the first input
controller applied the group:

| | full size | ten times | ten times, one switch machine a shard |
| --- | --- | --- | --- |
| the last logical shard has computed it | 0.9 | 9 | 10 |
| the last chassis shard has computed it | 2.4 | 22 | 23 |
| an input controller has heard that from every shard | 7 | 38 | 35 |
| **a change in it** is known to be installed | 18 | 71 | 46 |
| **the whole group** is known to be installed | 27 | 154 | 74 |
| for comparison, a shard's own mean for one tenant | 7.5 | 25 | 11 |
| round trip from a chassis controller to a switch | 1.6 | 6.9 | 2.7 |

None of the suspects was at fault. **Half of the gap was the metric.** It timed whole groups, and a
group of 260 changes ends with the slowest of 7,000 bundles. The shard's mean is over one tenant's few
switches. The metric now times one change. The rest is three trips through the network, and the
maximum over all shards in place of the mean of one.

That maximum is usually the same machine. At full size, one chassis controller whose host took 0.9 of
its 4 cores was last in 84% of the groups. Every wait needs word from every shard, even one that the
change does not touch, and a standby reported only every 50 ms. It now reports at once when its twin
misses a 10 ms tick. Waiting only for the shards that carry the tenant was not built: the tenants that
set the p99 are on all of them.

## 6. Fresh memory, and what did not help

Each row is one run of 25 to 40 s at full size, and includes the rows above it unless it says
otherwise. The hosts' noise moves the median by 5 ms within a run.

| | p50 / p99 / p99.9 ms |
| --- | --- |
| as released | 24 / 84 / 139 |
| a window of 1,024 bundles, not 128 | 22 / 92 / 185 |
| groups 4 ms apart | 20 / 84 / 163 |
| a fixed heap of 2 GB, touched at start | 28 / 67 / 88 |
| that, with G1 on huge pages | 24 / 68 / 99 |
| that, with generational Shenandoah on huge pages | 22 / 63 / 99 |
| ZGC, with chassis controllers and switches on 8-core machines | 38 / 113 / not kept |
| ZGC, with 16 chassis controllers and 19 switch machines | 29 / 67 / 86 |

The longest stall, 170 ms of one shard, began with a ZGC cycle while the heap was still growing. A
virtual machine's first touch of a page is slow, so the heap's policy matters and the collector hardly
does. Controllers now keep a small heap and reuse it: see [cold-start](cold-start.md).

More cores were expected to help, and made it worse: the hosts took up to 2.5 cores from the larger
machines. Twice the machines halved each one's packets, and doubled the chances of meeting a bad host.

## 7. Refusals that fed themselves

The first ten-times run after the log's queue was limited to 200 ms never recovered from its cold
start. Early 429s were retried, until the input controllers sent 93,000 of them a second beside 21,000
acceptances. Those packets took a Raft commit to 45 ms, and at 1,024 changes an entry that is barely
the offered rate. The median change took 11 s, and 5,479 were given up, with the apply thread only 71%
busy. On one machine a refusal is nearly free; here it costs as much network as an acceptance.
The fix, refusing late and slowly, is in [flood](flood.md).

## 8. Peers, not packets

With the same packets a second as at full size, round trips at ten times the size were 7 to 14 ms,
not 1.6. The difference is that each chassis controller spoke to 80 switch machines, not 10, so the
tunnel probably had less to batch. Registering the switches so that each shard has one machine's
took p50 / p99 from 116 / 207 ms to 76 / 162. That run also had a quieter probe and left out more of the
noisiest machines. It says more about the tunnel than about Tern: real hypervisors are a machine each.

## 9. A paused leader, and the generator

That run's slowest change took 4.8 s, with the leader paused. The election took 0.3 s. But the
generator's connections to the other two were all busy, and each that came free went to a new change,
so those stuck at the paused node were sent again only after 4.2 s. Retries now go first. On waking,
the old leader also answered 429 for 5 s, which tells a client to wait and not to go elsewhere. A member
that trails now answers 503.

## 10. A new input controller hears nobody

The first replacement under load broke the 1 s aim with 2.6 s. Chassis controllers report only to the
input controllers in their own file, so the new one was ready, saved changes, and let every wait run
for 10 s. The [procedure](../docs/recovery.md#replace-or-add-an-input-controller) had given clients its address first,
and now does so last. Having chassis controllers learn the members from the log would remove the step,
and was not built.

The second took 2.4 s. Serving the snapshot made 8 MB of garbage for each 128 KB, which grew the
leader's heap by 900 MB of fresh pages, and the generator then fell behind on TLS handshakes. Both are
fixed, and the third replacement stayed within the aim.

## 11. Coming back

After all input controllers lost power, changes took 17 s or more to flow, and the random schedule
sometimes cut the power again before then. The first thirty-minute run failed on that: 131,263 changes
took over 10 s, up to 51 s. At ten times the size, a restarted input controller read its snapshot for
17 s and then replayed for 50 s without catching up. The cures were frequent snapshots, a class archive
and cheaper handshakes: see [coming-back](coming-back.md). The second thirty-minute run passed, with 5.8 s
at worst. Its input controllers had 8 cores where the first had 4, which accounts for some of the gain.

That run also grew from 3.4 to 6 million rules, which looked like a fault in the generator's schedule.
The schedule is level. The generator had given up 168,871 changes, and a deletion that is given up
leaves its port for good. The run now retries for ten minutes.

## 12. Fresh memory again

The small heap that suits full size stalls an input controller at ten times. All of these ran the
final code, with no tuning. The first three ran for 25 s, unchecked, and the last two are the calm
minute of the runs in the manual.

| heap of an input controller | p50 / p99 / worst ms | most cores that one lost to its host |
| --- | --- | --- |
| the default | 69 / 483 / 623 | 0.5 |
| ZGC, 12 GB, touched at start | 70 / 144 / 217 | 1.6 |
| generational Shenandoah, the same on huge pages | 93 / 237 / 387 | 1.7 |
| ZGC, 8 GB, touched at start | 71 / 163 / 300 | 0.6 |
| the default | 74 / 622 / 1,956 | 1.2 |

In the last run, each stall of over a second after the warm-up came with an input controller's resident
memory rising by 300 to 700 MB. Shenandoah had been the advice, and is no longer. A touched heap is not
the default because ZGC takes 21 s to touch 8 GB here, which a restart after a power loss cannot spare.
Growing the heap ahead of need, on a thread of its own, might give both. It was not built.

## Mistakes in measuring

- One ten-times run, the one with 160 ms, has no verdict. Its switch machines were given the first
  generator's copy of the committed order, which ended before the other generators did, so the checker
  reported bundles past the last group. The logs were deleted before this was seen.
- The checker timed every change that an answer called installed. A change that did not wait is called
  so only by a late answer, and a paused leader's answers to spare copies read as installs of 12 s.
  Without logs it now times only the changes that waited. The ZGC runs predate this.
- The probe once sent 11,000 packets a second to the first input controller, whose clock was the
  reference. That is the middle column in section 5.

## Not run

100,000 switches on 1,000 machines. It was to follow only once ten times held its aim, and ten times
misses its p99 by 60 ms. Every link between controllers also carries a bare TCP acknowledgement for most
frames, by a reading of Linux's rules and not by measurement. Sending fewer might shorten the round trips
on this network, and was not tried.
