# Leaders that crash, and leaders that crawl

## Problem

Two failures cost more than they had to, as the benchmark's scenarios showed.

- A killed leader cost as much as a paused one, over 300 ms, though its followers saw its links close.
- A leader that runs for a tenth of the time is never silent for 150 ms. It kept its post, and the median
  change took 40 ms for as long as the fault lasted. Under a flood it set the log's pace.

The tables are of `tern bench --duration 20s` at full size, alternating with commit `1fcf14c` on a 32-core machine
with a busy host. The checker passed in every run. Times are in ms.

## A crash

| option | |
| --- | --- |
| Stand at once, without a pre-vote | Not built. One broken link would depose a healthy leader |
| Shorten the timeout while the leader has no link | Not built. JRaft also gives a vote that long to be answered |
| Forget that the leader was heard, so that pre-votes are asked for and granted | Chosen. It sets a private field of JRaft's, which `CrashedLeaderTest` would notice moving |

| `--scenario kill` | p99 | worst | stolen s, in four scenarios |
| --- | --- | --- | --- |
| before | 334, 188, 375 | 581, 386, 599 | 657, 158, 673 |
| after (`14eb756`) | 122, 70, 84 | 219, 209, 205 | 162, 208, 50 |

Two of the earlier build's runs lost far more to the host, so the fair comparison is with its middle one: about
170 ms off the worst change. A pause or a cut closes no link, and did not change.

## A crawl

Each member pings at each tick, and a stalled one skips ticks. So a member can see that it is slower than a peer with
no new message, also beside 0.1.0.

JRaft's own transfer of leadership was not used. If it times out, JRaft announces the same term's leadership
again, and a second sequencer in one term could append a change twice. The leader sends `TimeoutNow` itself.

| `--scenario slow --hold 12s` | p50 | p99 | worst |
| --- | --- | --- | --- |
| no handover, six runs | 39 to 52 | 131 to 189 | 207 to 291 |
| a handover, one tick after the last entry (`4fb5bf0`) | 6.1, 14, 8.7 | 156, 186, 176 | 353, 393, 420 |
| as soon as that entry commits, and the slow member then answers 503 (`14eb756`). Chosen | 6.0, 5.2, 5.8 | 111, 110, 106 | 317, 282, 292 |

The cost is the election itself: the worst change is about 70 ms slower than with no handover. At 40,000 changes a
second with the same fault, the first form made no difference that three runs could show.

A leader whose disk hangs uses the same way out. The followers commit without it until JRaft's queue of writes is
full, and from then on its ticks count as missed.

## Wrong guesses

- That the handover alone would lower p99. It raised it. A third of the clients stayed with the slow member, and on a
  process that stops for 90 ms at a time, waiting one 25 ms tick costs a whole stop.
- That a short run would show the full gain. Noticing takes about half a second, which is over 2% of a 20 s run, and so
  probably still sets its p99.
