# Stepping in only to do better

## Problem

At 100,000 switches on 40 machines, near capacity and with no fault, twins judged each other unfit 16 times a second. A tenth of the
bundles were wasted, and after a failure changes took up to 19 s with no 429. The opposite fault was there too: a chassis controller
25 ms away made everyone's median seven times worse, and its twin never stepped in.

## Which cost matters

`tern bench --scenario tight` keeps each chassis controller to one core. With 1,000 switches on three of them nothing happened. This shows it:

```sh
tern bench --scenario tight --scale 0.4 --chassis 2 --rate 2500 --warm-up 6s --duration 15s
```

One run each, on 8 cores of a crowded machine, with the checker passing. The counts include the start. Other work changed the code between
the rows (the last also has bundles of one trip), so trust the counts more than the times.

| | p50 / p99, ms | times judged unfit | bundles | overtaken | tables read after the fill |
| --- | --- | --- | --- | --- | --- |
| before | 212 / 2,896 | 5 | 190,000 | 4,872 | 825 |
| no table read at a takeover; a quicker twin steps in | 143 / 865 | 14 | 195,000 | 10,392 | 9 |
| **and load counts only against the one that steps in** | 144 / 292 | 2 | 276,000 | 5 | 94, all routine |

So there were two costs. What followed a takeover made the long tail: every switch stood in line to be read, was listed in every report, and was
visited on every tick. The middle row removes those together, so their shares are not known. Moving the work made the loop: it is what kept the
middle row trading, with nothing read. `BusyTwinsTest` plays the same on a simulated core.

## Who leads

| Option | Verdict |
| --- | --- |
| Each replica judges the other by a fixed time (before) | Both can find the other unfit, and then both drive |
| Longer timers | Slows every real failover, and some load always exceeds them. Not built |
| Both race for every switch | Doubles the work that is short. Not built |
| Compare delays, and the much quicker one leads | The middle row. The relieved node is now idle, so it is the quicker, and takes everything back |
| **The same, with a term, and a queue that counts one way** | Chosen |

- **A term** says who leads, so twins that hear each other never both do.
- **Delay leaves out load where it can.** It is the best of 16 echoes that bypass the line of bundles, plus the upper quartile of the ticks'
  lateness. A quantile of the echoes was rejected on paper: a few slow switches would make either twin look slow by chance. A node with hardly
  a tick on time says that it is swamped, and is not relieved for its delay.
- **The one that steps in is judged with its queue,** as it was over the last seconds. Its patience with a silent twin grows with that too, up to 1 s.
- **A node that is quick only when idle** cannot be told from one that has recovered, except by trying. It stays out twice as long each time.
- **The loser withdraws its bundles that stand in line.** In simulation, a pause and return went from 880 overtaken to 480.
- A job counts as stuck only while it waits for the switch, not for its turn. A switch is listed as lagging only once it stands out from the node's usual.

The echoes cost each node 100 round trips a second, and a switch at most ten from each of its two nodes.

## Reading nothing

A takeover starts the monitor and then reads the version, in that order, so a flush cannot fall between them. Any other edit in the gap waits
for the routine audit. The dump after each takeover had hidden five faults:

- A standby trusted any table that its twin served, even one that the twin had yet to check, or had found wrong. A claim now says which.
- A cold replica took a version ahead of its own group as proof that somebody was watching.
- A stray rule beside the version makes every bundle fail, so the first refusal is now followed by a resync.
- A deleted switch gets no further audit (11 of 2,000 seeds), so it is emptied by a resync.
- With both replicas cut off, the gap has no end. The first cure timed only the version's read, and the audit showed that the old driver then
  vouched for the table. Now a driver keeps its monitor on a switch that does not answer, and a replica with none in place goes blind after a second.

## Refusing

The API went by each shard's median switch, so a minority could starve unseen. The oldest update on any switch would let one paused or refusing
switch stop every tenant. It now goes by the oldest that waits *for the controller*: on a switch that answers, takes its bundles, has [none out](separate-machines.md) and has
under 1,000 rules to write. Heavier switches hold back their own tenants, and the median still covers the case where most switches are slow.

With the settings above, `--rate 12000 --retry-for 0 --targets leader,logical,chassis --hold 6s` saved half of what was offered, and refused the rest.
The checker found no change later than 10 s after it was sent, and 0.7% of bundles were overtaken. The run still fails the benchmark's own bound, which counts
from the schedule: the generator shared the 8 cores, and sent up to 30 s late. New ports, which wait for no earlier change, took 6.9 s at worst even so.

With every chassis controller running a tenth of the time (`--scenario slow --targets chassis:all --scale 0.1 --rate 5000 --retry-for 0`), 7% were refused.
New ports took 3.5 s at worst, and any change 9.0 s with the generator's lag. What is left is the floor: 8,000 changes may be saved before the first sign
of a slowdown, so a cluster that suddenly drops below 800 a second can still pass 10 s.

## Slow and stopped controllers

One run each, on 8 cores of a crowded machine, whose noise made `calm` the slowest. The first three have `--partitionable --scale 0.1 --rate 400 --duration 10s`.
The others have `--scale 0.15 --duration 10s --hold 3s --targets chassis`.

| `--scenario` | p50 / p90 / p99 / worst, ms | bundles overtaken |
| --- | --- | --- |
| `calm` | 5.8 / 14.2 / 34 / 70 | 8 |
| `stutter` | 4.1 / 9.7 / 22 / 51 | 33 |
| `delay` | 4.0 / 9.3 / 48 / 59 | 47 |
| `pause` | 9.2 / - / 47 / 116 | 201 |
| `cut` | 9.4 / - / 60 / 139 | 88 |

With the leader, a logical and a chassis controller hit at once (`--scale 0.1 --rate 400`), the worst change took 142 ms for `kill`, 228 ms for `pause` and 189 ms for `cut`.
The worst acknowledgements took 126, 229 and 183 ms, so the input layer bounds all three.

The calm run had two takeovers for slowness. On a crowded machine a node that often gets no core looks like one that stutters.

## Wrong guesses

- That cheap takeovers would end the loop. They doubled the wasted bundles, because nothing slowed the trading any more.
- That a ratio of two with a margin is hysteresis enough. Moving a shard changes both sides by more than that.

## Reports and reads, in 0.8.0

Twins report to each other every 10 ms, and every 50 ms while no changes come.

After a takeover, tables are read a few at a time, and faster the longer that takes. A replica that has just started begins with those that it has written to.
Tables that only a wide change waits for go after those that narrow ones do.
