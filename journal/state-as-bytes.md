# The state as bytes

## Problem

At ten times its size, 0.3.0 was overloaded with no fault. The thread that applies the log was full, at over 30 µs a change, and
the configuration of 1.5 million ports took 1.1 GB in 18 million objects. A prototype, written by hand for one workload and with no
refusals, views or undo, applied the same log in 3.4 to 4.9 µs. The aim was 5 µs, and at most 10.

## Method

`experiments/state/run` applies the log of `tern load` at 25 times the size: 100,000 switches, 1.55 million ports, and 40 changes an
entry. It gives the thread's median CPU time. Unless said, figures are from eight cores of a machine that was busy with builds.
The same build took from 14 to 24 µs there within ten minutes, so trust only runs made side by side, and the bytes.

Each step was checked against 0.3.0 with `experiments/schema/same`, at feature levels 2 to 4. A seed has some 80,000 random commands,
of which a third to a half are refused. Nine seeds gave the same answers, records and snapshots, and the large log the same hash chain and image.

## Steps

| Step | µs a change | garbage, bytes | live MB, with 125 of answers |
| --- | --- | --- | --- |
| 0.3.0 | 30 | 8,700 | 1,306 |
| each tenant as one array of records, with one index | 27 to 30 | 9,800 | 852 |
| tables that miss the cache once; releases as a log; looking ahead over 32 commands | 14 to 15 | 9,900 | 722 |
| remembering what was decoded; small maps in allocation | no gain that the noise showed | 9,400 | 775, as tables now split earlier |
| small maps in drafts and estimates; each name resolved once; each record encoded once | 11, beside the prototype's 3.4 | 7,900 | 740 |

The three parts of the third step were measured only together.

| Four rounds, side by side | 0.3.0 | now |
| --- | --- | --- |
| µs a change | 43.9, 36.2, 38.8, 35.5 | 13.5, 15.6, 14.1, 15.0 |
| writing a snapshot, s | 2.5 to 4.5 | 0.8 to 1.0 |
| its garbage, MB | 927 | 145 |
| loading it, s; CPU s | 7.2 to 8.5; 31 to 35 | 3.1 to 3.7; 15 to 16 |

**So a change takes about two fifths of the time, and the bound of 10 µs was not shown.** Four more runs of this build alone took 13.8 to 17.4 µs.

`experiments/state/inputs` runs three input controllers alone, at ten times the size and 20,000 changes a second. Two runs ended on
24 cores of a virtual machine whose host was busy. A third was cut off before the restarted controller served.

| | first | second |
| --- | --- | --- |
| 429s | 0 | 0 |
| answer p50; p99, ms, with one controller killed | 22; 169 | 16; 1,322 |
| resident GB of each, before the kill | 2.1 to 2.5 | 2.1 to 2.4 |
| the killed one served again after, s | 15.3 | 11.6 |
| of that, loading the snapshot | 2.1 | 1.7 |

At 5,000 a second, on eight busy cores, it was 8.7 s and 1.2 to 1.6 GB. Most of a restart is the replay of some ten seconds of log
on cold code, while more arrives. A whole controller's memory at 100,000 switches was not measured.

## Choices

| Choice | Why |
| --- | --- |
| A tenant's index has one word for each name, key, address and MAC, and a hit is checked in the record | exact entries need two words. For each value the hash is one to one in the scope, so the record need only show the value. No subnet has to be fetched, which matters while a change has taken it out |
| Rows keep their numbers, and a free row its room | a rewritten port lands where it was, and repacking touches no index |
| A tenant's referrers and ranges are indexed when first asked for | most tenants never move or delete a subnet. A scan at each use would make one change of 10,000 moves quadratic |
| A snapshot freezes only records, and a reader the indexes too | otherwise every snapshot would have each index copied |
| Extendible hashing for the shared tables | the tree of tables waited for three or four levels, and a flat table would stall while it grows |
| The rules still work on objects | see below |
| Only the part of an answer beyond 96 bytes counts towards the cluster's room | a higher cap would let a few tenants' long answers fill the heap. Ordinary answers are bounded by the rate, at about 47 KB for each change a second. A shorter form would have saved a fifth |
| An ofport rests for 200,000 changes, and a seat still for 20,000 | the rest must follow from the accepted changes alone, so it cannot be a time. Only an ofport is taken along to another switch |

## Not done

- **Rules on rows of primitive columns.** External networks, migrations and address pairs were being added to the same rules meanwhile.
  A second path for ports alone would have been quick, and would have stated every rule twice. So a new kind still touches about ten files.
  The profile is now flat: looking ahead 30%, the store 18%, drafts 8%, allocation 7%, the answer 6%. Halving it again needs those rows.
- **Old answers on disk.** They are still on the heap: 0.9 GB at 20,000 changes a second, by arithmetic.
- **The stall of 60 to 330 ms during a snapshot was not reproduced,** so its cause is not proved. A watcher in `inputs` prints the log's
  threads whenever no group is applied for 40 ms. With 0.3.0 it caught two such stalls in 30 s, both in the log's sync, with no snapshot under way.
  With this build it caught none in three runs of 13 s. Two likely causes are gone: the snapshot's garbage, and a copy of every switch's
  ports that are up, which the apply thread made.
- A one-port dry run still compiles its whole tenant twice. Lists were not timed again.

## Wrong guesses

- That bytes would be quicker by themselves. They gained memory only. Six tenths of the time was still cache misses in the shared tables.
- That a small state would then be much quicker than a large one. At the usual size and this rate a change takes 14 to 20 µs.
  Probably this is because the busy tenants outgrow the 4 KB that looking ahead fetches whole.
- That the machine alone tells the cost in a controller. There the thread took 33 µs a change at 10,000 a second on busy cores, with the same
  profile. Entries are smaller, and the thread probably starts each with cold caches.
- That a JVM option would help much. The default inlining gained 8%, another collector 14%, and huge pages with it 25%, each in one run.

## What a change says

These faults of the state machine were mended at feature level 5.

| Fault | Choice | Against |
| --- | --- | --- |
| A subnet move overrode a given address | ports follow their subnet once all operations are in | a flag on the port alone, which left other results depending on the order |
| A stale read was written back | `revision` refuses only a write that would change a resource that exists | treating it as `if_revision`: an export could then be applied neither twice nor to an empty cluster. The cost is that it can bring back a deleted resource |
| A write that changed nothing made an event | it keeps its revision, and still has a group | answering with no group: `wait=installed` must wait for an earlier, equal write |
| Events omitted the ports that a move or a cascade changed | they are appended to `ops` | a new member, which existing followers would ignore |
| A clock that was ahead froze the keys | the clock steps back as far as forward, 10 s at most | following it only forward: leaders that take turns would expire keys early |
| A full room refused a revocation | a change that only takes away goes through, with its whole answer kept | keeping shortened answers, which would weaken the promise that a retry gets the first answer |
