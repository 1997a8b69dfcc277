# Scaling out

The bottlenecks in the order they appeared, from 25 machines to 159. The machines and the current
figures are in [scaling.md](../docs/scaling.md). Each figure here is one run, on hosts that other work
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
and mostly cache misses. A third of the ports that it writes come from the ten subnet moves a second.

| tried | the state machine alone, µs a change | on 159 machines |
| --- | --- | --- |
| as it was, with ZGC | 32 to 37 | still behind when it was stopped |
| huge pages | with G1: 23 to 29 without, 16 to 24 with | with ZGC no gain: p99 of all answers 1,100 ms |
| names in hash tables only, sorted when listed | 27 to 32, beside the first row | thread 70% busy; p99 of all answers 160 ms in one run, 1,300 ms in the next |
| generational Shenandoah, with huge pages | 18 to 26, beside ZGC's 21 to 34 | thread about as busy, but no stall; p99 of all answers 185 ms |

Dropping the sorted maps is kept. It makes a page of a list cost a scan of that kind's names, and a
missing name gets no suggestion among more than 1,000.

The cause of the stall under ZGC was not found. A later run with logging showed no allocation stall,
young collections of 3 to 6 s, and one safepoint of 180 ms. The Shenandoah run also had a newer build.
One run is too little to change the default collector, so it is only a documented option.

Not tried, and the next step: tenants are independent but for switch port numbers and key allocation,
so a group's changes could be checked on several threads and only numbered on one.

## 5. The slowest machine

With the apply thread relieved, a change took a mean of 170 to 230 ms from commit to confirmation, while
a chassis shard's own mean was 30 ms. In an earlier run the three slowest, at 62 to 77 ms, were on the machines
that lost most to their hosts. A change to 43 switches nearly always meets a slow shard or switch. That
explains the direction but not the whole gap, which was not traced further.

## 6. Coming back

After all input controllers lost power, changes took 17 s or more to flow, and the random schedule
sometimes cut the power again before then. At ten times the size, one restarted input controller read
its snapshot for 17 s and then replayed at full speed for 50 s without catching up. Both are the apply
thread again, on cold code. Neither is fixed. More frequent snapshots would shorten the first.

## Mistakes in measuring

- One ten-times run, the one with 160 ms, has no verdict. Its switch machines were given the first
  generator's copy of the committed order, which ended before the other generators did, so the checker
  reported bundles past the last group. The logs were deleted before this was seen.
- The checker timed every change that an answer called installed. A change that did not wait is called
  so only by a late answer, and a paused leader's answers to spare copies read as installs of 12 s.
  Without logs it now times only the changes that waited. The ZGC runs predate this.

## Not run

100,000 switches on 1,000 machines. It needs the same 20,000 changes a second on a state two and a half
times as large, and ten times already missed its aim at the thread that this would load further.
