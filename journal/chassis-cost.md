# What a bundle costs the chassis layer

## Problem

The chassis layer and the switches use most of the machine at Tern's load. All figures here are from
`tern bench` at scale 1 with async-profiler on the chassis controllers, on a 32-core virtual machine
that other work kept full. Shares of CPU can be trusted; differences in time of less than a factor of
two cannot.

## Findings

| Share of the layer's CPU | Cause | What was done |
| --- | --- | --- |
| 21 to 45% | `send`: loopback delivery, and above all waking the switch | Nothing is left to merge: a bundle is two writes |
| 13% | The 10 ms tick looked at every switch, and stalled the compute loop for it | It looks only at restless switches: 5 to 6% |
| 2% | Encoding two version rules for each bundle | Stamped from a template |
| 4% | Translating and merging rules | Left |

The guess had been that a scan of 1,333 switches takes 50 µs. Cache misses made it many times that.

**Overload set both replicas writing.** In a starved run 12% of one node's bundles were overtaken by the
twin's, because 80 ms without an answer looked like a cut. Patience with a switch now grows by eight
times the usual time of a bundle. A replica that is really cut off gets no answers, so its patience
stays short. The next run, less starved, had 1%; a later one with wide surges had none.

**Waking the compute loop.** A driver holds outcomes for up to 500 µs while other jobs run
(`chassis_gather_us`). The layer used 5.4 cores without and 5.0 with, one run each, which is within
the noise. Drivers that spin for 60 µs before they sleep showed no gain on the full machine, and were
not kept.

**One round trip would halve the cost**, by sending the commit with the adds. A marker rule at the head,
checked at the tail, would catch a bundle that expired halfway. Nothing catches a message that the switch
rejects, since a check for that rule would be rejected with it. The barrier stays.

## Large bundles beside small ones

With jobs in arrival order, creating a 5,000-port tenant on 1,000 switches held a tenant on another
switch for 1.1 s (`tools/time-paths`). The first remedy sent one 60 KB chunk in each turn of a driver's loop. It starved the
large bundles instead: with `--scenario wide` (920,000 rules on 846 switches) a surge took 780 ms,
and other tenants' p99 was 593 ms. Groups reach a switch in order, so every change that shares a switch
with the surge waits for it, and most changes do. Large bundles now get slices of 3 ms or more, and at
least half of a busy loop. That change was made from the profile, and was not timed with it.
