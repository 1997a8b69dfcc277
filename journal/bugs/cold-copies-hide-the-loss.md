# Old copies of disks that run on before a witness is in reach can hide their loss for good

Status: fixed

**Found by** the tester of [the fix for snapshots](snapshot-hides-the-loss.md).

**How it showed.** The input controllers were stopped, copied and started. Later they went back to the copies, and saved changes until a snapshot before the lower layers started. A saved tenant was a 404 and a revoked token wrote, with every witness in reach and nothing reported.

**Cause.** The copies elect the very term of the lost entries. Below a snapshot, a receipt is checked only by its term and index.

**Fix.** Each leader already opened its term with a random number. A receipt now carries that, and a snapshot keeps it for each of its last 4,096 terms. Copies that elect the same term draw another.

A leader that resumes with its memory keeps its term and its number. So each member also keeps a short digest of each of the last 16 million entries that it has applied (`DigestFile`). At first only changes had one, and the tester hid a loss behind a refused request. That script, with witnesses of 0.6.0, then saw the loss reported in four runs of five. The fifth left no log. In one of the four the only witness died while it was paused, which would explain it. A rebuilt script saw the loss reported in 12 runs of 12.
Marking where a leader lost its witnesses was weighed instead, and leaves the entries before it notices unchecked.

**Cost.** 24 bytes for each receipt, which a witness of 0.6.0 drops. A hash of each entry on the apply thread, one more sync for each snapshot, and a file of up to 128 MiB.

**Test.** `WitnessedTest.aSnapshotPastTheLostEntryHidesNothing` and `aSnapshotHidesNoEntryThatTheSameLeaderWroteTwice`.
