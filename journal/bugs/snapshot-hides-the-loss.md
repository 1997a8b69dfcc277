# A snapshot past a lost entry hides its receipt

Status: fixed

**Found by** the tester of [receipts on disk](restart-erases-receipts.md).

**How it showed.** Old disks started before the lower layers, and saved enough for two snapshots. The loss was never noticed, and a revoked token wrote.

**Cause.** Below the snapshot, every receipt of an earlier term passed for an entry of the log.

**Fix.** Each snapshot carries where its last 256 terms ended (`AppliedTerms`). A receipt whose index lies in another term is lacked. Below a snapshot, a lost entry still passes if the log has another of the same term at its index.

**Cost.** A few bytes for each term in a snapshot's list, which older releases skip.

**Test.** `WitnessedTest.aSnapshotPastTheLostEntryHidesNothing`.
