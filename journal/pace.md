# Fewer groups, and a lighter apply thread

## Problem

A group costs about 2.6 ms of CPU across the cluster, whatever it holds, and at 2,000 changes a second there were 1,160 groups.
[batching](batching.md) had chosen not to rest at that rate. And at 20,000 a second, changes had waited 270 ms for a log entry.

All runs are `tern bench` at full size, for 8 to 12 s, on an otherwise idle 32-core virtual machine. Each row is **one run**, and the checker
passed in each. "Stolen" is how long the cores waited for the host's, over the runs that were made together.

## The curve

At 2,000 changes a second, before bundles took one round trip:

| Rest | install p50 / p99, ms | cores: input, logical, chassis | stolen, s |
| --- | --- | --- | --- |
| 0.2.0 | 4.7 / 17.4 | 3.2, 1.4, 6.9 | 3 |
| none, and one entry in flight | 5.2 / 20.9 | 3.7, 1.3, 6.9 | 18 for both |
| 2 ms | 6.1 / 28.2 | 3.4, 1.1, 6.8 | |
| 3.5 ms | 6.8 / 16.2 | 2.9, 0.8, 6.3 | 3 |

With one round trip and all that is below, on a slower host:

| Rest | install p50 / p99, ms | cores: input, logical, chassis | stolen, s |
| --- | --- | --- | --- |
| 0.2.0 | 23.8 / 138 | 3.3, 1.3, 7.8 | 188 for both |
| 2 ms | 12.4 / 44.8 | 4.8, 1.1, 6.4 | |
| 3 ms | 6.4 / 22.9 | 3.2, 0.8, 5.2 | 6 |
| 0.2.0, at 200 a second | 7.0 / 24.3 | 2.0, 0.6, 2.2 | 7 for both |
| the default, at 200 a second | 6.7 / 20.8 | 2.5, 0.6, 1.8 | |

The host spoiled the first two rows, so the choice rests on the first table. There each millisecond of rest cost about half of one in the
median, and saved about half a core.

## Choice

- 2 ms, which holds the cost to the median to about 1 ms. Another 1.5 ms would save about a core more.
- No rest up to 400 changes a second, where most groups would hold one change anyway. It is whole from 1,200.
- A change to a tenant on 256 switches or more skips it, since such changes set the p99. It does not skip the older rest for high rates
  and many shards, which is added on top: at 15,000 a second, wide changes alone would make 450 groups.
- Two entries may be in flight. The rest now bounds the groups, so a wide change need not wait out another's commit, nor any change a
  network's round trip. That was not measured on separate machines.
- Under load a follower sends its groups down 10 ms at a time, since the leader's copy comes first. A fault in the leader's link to a logical
  controller so costs up to 10 ms, where it cost almost nothing. After 10 ms without a group, a follower sends at once.

## The wait for an entry

The run at 20,000 was repeated with a trace on a later build, and there it is the apply thread. The leader counts an entry as committed when that thread turns to it, and forms no more until then. So any time that
the thread is behind shows as a wait for an entry, and then in the proposers' windows. At 15,000 a second, single entries took up to
295 ms to apply, while no write to disk took over 18 ms, no snapshot's capture 1 ms, and the collector stalled nothing.

[one-copy](one-copy.md) had probably made it worse. One change in a hundred is read back, each read froze the state, and so nearly every change
copied the tables that it touched. Now a read of one resource takes the machine's lock for the look-up alone. For a missing name it freezes
only that tenant's names, among which it seeks a suggestion. Lists, traces and long resources still use a catalog.

| 15,000 a second, on three machines | cores for each apply thread; for its young collections | acknowledge p50, ms |
| --- | --- | --- |
| every read freezes the state (55 s stolen) | 0.81; 0.26 | 1,700 |
| one resource is looked up | 0.55; 0.14 | 28 |
| the same, on the slower host (41 s stolen) | 0.80; 0.33 | 4,100 |

The machines differ too much for these runs to show what the look-up saves. **No run had a p99 under 100 ms at 15,000 a second.** The best had 756 ms,
with a fault in the simulated switches that slowed every bundle and has since been fixed. The profile is flat, and mostly cache misses in the tables.
A change takes 37 µs there, and 13 when the thread runs alone. Not tried: [looking ahead](apply-thread.md) again, and a larger heap under load.

## Wrong guesses

- Snapshots, new log files and the collector were suspected of the 270 ms. None showed in the trace.
- The cost of a read after every entry had been measured, and thought of as the worst case. With some hundred changes between two reads, few
  touch a table that is already copied, so it is close to the usual one.

## Gathering, in 0.8.0

Under load the leader gathers changes for a moment, unless one is for a tenant on many switches. A long change is deflated, and goes to the leader on a link of its own.
A leader whose line alone is too narrow for a long entry is deposed. A slow, distant or stuck one hands over. Frozen views share the one copy of the state.
