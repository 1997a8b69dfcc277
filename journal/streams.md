# The group stream protocol

## Problem

A receiver must compute from whole groups only, whichever replica sends them, and an empty group
must cost almost nothing: most groups touch one tenant, so most streams have nothing in most groups.
The senders have different pasts. A replica that loaded a snapshot a second ago does not know which
of its stream's groups was the last with records.

## Options

| What a marker says about the groups before it | Result |
| --- | --- |
| The stream's previous non-empty group (the first idea) | The number must then be part of every snapshot, for every destination. The input layer cannot know its destinations: a second tier with another shard count may subscribe at any time. |
| One marker for every group, empty or not | Needs no such number, but a receiver that is 2,000 groups behind reads 2,000 markers for nothing, and a logical controller would have to hear of each group to pass it on. |
| `after`: any group since which this stream is known to be empty | The sender uses the receiver's own cursor. Two senders may name different values, and both are true. |

None of these was timed; the choice followed from what a restored replica can know.

## Choice

`after`. A marker can be applied when `after` is at or before the receiver's position. Count, digest
and chain must still be equal between senders.

Three smaller choices came with it:

- **A slow receiver is a cursor, not a queue.** The sender keeps one bounded history, and writes from
  it while the socket takes bytes. Memory does not grow with the number of slow receivers.
- **A snapshot comes from one sender.** Its twin keeps serving live groups, so a loading controller
  does not delay the running ones.
- **Falling out of the history means starting cold.** There is one recovery path, the one that every
  start uses, and no code that compares an old state with a snapshot.

## What failed

The first receiver deadlocked while loading, in seed 10 of `StreamSimulationTest`. It kept each
stream's groups queued until all streams had reached the newest snapshot. When two snapshots were far
apart, the older stream's queue filled first, the receiver stopped reading it, and it never got
level. The guess behind it was that the queue bound only matters once loaded. Groups up to the newest
snapshot are now handed over as they arrive. 10,000 seeds passed after that.

A later reading found two stalls that the seeded faults never produce, because their snapshots take
no time and all their senders belong to one cluster. `ChoosingSendersTest` has both.

- **A fixed second of patience for a snapshot.** A capture that took longer was abandoned and asked
  for again without end. The wait now doubles. A silent sender is still left when its link closes.
- **One sender's consent was enough.** An input controller serves its snapshot before its peers turn
  it away, so one started from another cluster's folder kept any receiver that had loaded from it.
  The receiver now reloads when more senders name another cluster than accept. Serving nothing until
  the restart gate opens would also work, but then no logical controller could load without a majority.

## Senders and markers, in 0.8.0

One replica sends each group at once: the leader, or a shard's first replica. The others send every 10 or 20 ms, and a second replica becomes prompt as soon as the first is late.

A chassis replica waits for every logical shard with a part in the group. A marker names each logical shard's last group with records. So a shard with nothing to do owes no marker, and holds up no change.
A large part is announced at once, before it follows on its own connection.
