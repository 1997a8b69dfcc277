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
rejects, since a check for that rule would be rejected with it. The barrier stayed, until [a later design](one-trip.md).

## A second look

With `perf`, 70% of a driver's time is in the kernel, and 27% in the one place that wakes the switch's
core. Java's share is flat, and mostly the first touch of each object. One 10 s run each, in turn, on an
idle machine; the first and last rows are the same build:

| | p50 / p99 ms | a wide change, first switch to last, ms | cores: chassis, switches |
| --- | --- | --- | --- |
| as it was | 5.2 / 20.1 | 7.4 | 6.7, 6.3 |
| io_uring for the drivers, with a buffer ring | 5.1 / 20.6 | 6.5 | 6.5, 5.8 |
| drivers spin for 200 µs | 4.6 / 18.5 | 6.3 | 8.2, 5.3 |
| generational Shenandoah, huge pages | 6.3 / 28.2 | 8.7 | 6.9, 6.0 |
| a window of 1,024 | 4.4 / 19.1 | 6.3 | 6.4, 5.6 |
| six drivers | 4.5 / 17.3 | 7.5 | 7.0, 5.9 |
| as it was | 4.2 / 15.8 | 6.2 | 6.6, 5.7 |

None beats the unchanged build's range. io_uring saves entering the kernel, which is under 1% here, and not
the work inside. It and the spin are in `experiments/wide-change/io-uring-and-spin.patch`, for `e171c05`.

Two packets could go:

- **A bare ACK.** After 40 ms of quiet, Linux acknowledges the barrier's reply by itself, just before the
  commit that could carry it. Clearing `TCP_QUICKACK` first took a bundle from 5.4 packets to 4.7, by `ss`
  on 800 switches at 200 changes a second. The first version set the option on a socket that had just
  closed, which throws. Streams keep their ACKs: a sender of small markers would fill its congestion window.
- **The reply to opening a bundle**, since the first add opens it anyway. Open vSwitch writes each reply by
  itself. The simulated switch joins them, so this gain is not in any figure.

Markers and duplicate records were left alone. At scale 1 streams make about 35,000 writes a second, beside
280,000 for bundles. Near 10,000 changes a second the compute loop fills: applying groups takes 36% of it,
and the tick 29%.

## Large bundles beside small ones

With jobs in arrival order, creating a 5,000-port tenant on 1,000 switches held a tenant on another
switch for 1.1 s (`tools/time-paths`). The first remedy sent one 60 KB chunk in each turn of a driver's loop. It starved the
large bundles instead: with `--scenario wide` (920,000 rules on 846 switches) a surge took 780 ms,
and other tenants' p99 was 593 ms. Groups reach a switch in order, so every change that shares a switch
with the surge waits for it, and most changes do. Large bundles now get slices of 3 ms or more, and at
least half of a busy loop. That change was made from the profile, and was not timed with it.
