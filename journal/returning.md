# A large member's return, and what a change costs the log

## Problem

With 500,000 ports and 5,000 changes a second, an input controller must be ready 10 s after its start, or 20 s with an empty disk. The aims are 4 and 8 s.

`experiments/return/run BUILD 8.33 5000 0 wipe` has three input controllers and no layer below, 33,000 switches, and the 3 million kept answers of ten minutes. Its snapshot is 57 MB of state and 190 MB of answers.
`Cold` loads such a folder in a fresh JVM. **All times are from a 32-core machine that was busy with other work,** with a warm page cache and no TLS. The returns were not timed alternately, so trust CPU times and bytes more.

| Ready after, s (CPU s) | before | now |
| --- | --- | --- |
| with its disk | 8.9 (34); after 5 s down, 7.4 (35) | 6.1 (24), 5.5 (25) |
| with none | 13.7 (42) | 7.9 (28) |

## The roofline

| Stage, s | now | the hardware allows | what is in the way |
| --- | --- | --- | --- |
| until the load begins | 1.0 | 0.1, to check 250 MB | loading classes |
| with no disk: until the peers admit the name | 0.9 | | the guard against a second process |
| with no disk: the copy | 1.8 | 0.3 | pieces of 128 KB, one after the other in each file; every byte is written twice |
| the load | 1.2 to 2.2 | 0.4, to copy raw arrays | it decodes each port to index it, and makes 1.5 GB of garbage on untouched pages |
| the replay | 2.8 to 3.0 | 0.5, on compiled code | 70 µs a change on cold code, against 15 |

So the rest of the way to 4 s is the cold JVM. The third column is computed.

## Changes

| Change | By itself |
| --- | --- |
| Index tenants on four threads and answers on one, where both took every core | The load: 1.9 and 2.0 s with 16 CPU s before, 1.4 and 1.4 s with 8 now. The image after the replay is the same |
| A member that needs a snapshot gets a fresh one, and no offer is made while one is being written | If a snapshot was finished during a copy, JRaft dropped the log up to the copied one, and sent the next too. That cost 1.9 s in one run of two |
| Each copied file is synced while the others arrive, and the longest goes first | That step took 0.4 CPU s after the copy. Not timed alone |
| Read the recent groups during the load | That step took 0.3 s after it. Not timed alone |
| Snapshot a large state after a twentieth of its size in log, not a tenth | By arithmetic, 11,000 fewer changes to replay on average, for 12 MB/s of writes in place of 6. Nothing changes below 20 MB of state |
| The election timer sleeps while the leader is heard, and a closed link wakes it | Three idle members: 380 wake-ups a second and 0.014 cores before, and none to be seen now |
| Write the note and the end mark from buffers that are used again | The disk thread's garbage at 200 changes a second: 3.1 KB a change before, and 1.5 now |

| Tried, and not kept | |
| --- | --- |
| Rehearse changes on a scratch machine during the load (`Rehearsal`) | 19,000 changes replay in 0.83 s in place of 1.33, and the load takes 0.1 s more. It costs 4 CPU s, which a host of four cores would pay in time |
| A heap of 2 GB, touched at the start | The load takes 1.1 s, in one run. The touching takes 2 CPU s |
| Only the first compiler | The replay is as slow, on a third of the CPU |
| `O_DSYNC`, with and without `O_DIRECT`, in place of a write and a sync | The same 2.4 sleeps, and no gain in time |

## What a change costs an input controller

At 2,000 changes a second, with about two in an entry, before those changes:

| Thread | KB a change | cores, of three members | wake-ups a second |
| --- | --- | --- | --- |
| apply | 12.9 | 0.59 | 3,700 |
| disk | 3.1 | 0.54 | 21,500 |
| Raft's loop | 5.1 | 0.50 | 10,400 |
| HTTP | 4.6 | 0.33 | 4,000 |
| audit; installs; publishing | 2.1; 1.3; 1.1 | 0.02; 0.16; 0.09 | 4,400 |

**The apply thread's garbage has no large part.** Its top site makes 2.4%. Only [rules on rows](state-as-bytes.md#not-done) would halve it, and that was not begun.
Half of all wake-ups are the disk thread's, which sleeps two or three times in each of its two syncs. So one sync is the next step.

Of an idle small cluster's 0.6 cores, the log's threads took 0.09. The chassis layer's ticks and probes took 0.15, and the waits for installs 0.06.

## Noticing a crash before its sockets close

Not built. Linux frees a dead process's memory before it closes its files, which takes 70 to 100 ms for a controller's heap.

| Option | Against |
| --- | --- |
| A child that shares the memory, so that it is the one to free it | It would run C library code on a Java thread's storage, and show as a second controller to every tool |
| A thread with a table of files of its own, and one socket for each peer | A new kind of link, which cannot speak TLS through Netty |
| A shorter election timeout | [Needless elections](election-timeout.md) |

## Wrong guesses

- That more threads load faster. Code that the JVM is still profiling writes to counters that all threads share, which is the likely reason why filling the answers' tables took 3 CPU s on 32 threads and 0.2 on four.
- That settling was a third of the replay. The benchmark had no chassis layer, so each settling named every switch. A cluster whose shard is away does pay that.
