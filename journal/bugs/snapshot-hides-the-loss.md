# A snapshot past a lost entry hides its receipt

Status: fixed

**Found by** the tester of [receipts on disk](restart-erases-receipts.md).

**How it showed.** Old disks started before the lower layers, and saved enough for two snapshots. The loss was never noticed, and a revoked token wrote.

**Cause.** Below the snapshot, every receipt of an earlier term passed for an entry of the log.

**Fix.** Each snapshot carries where its latest terms ended (`AppliedTerms`). A receipt whose index lies in another term is lacked. An entry [of the same term](cold-copies-hide-the-loss.md) took another fix.

**Cost.** A few bytes for each term in a snapshot's list, which older releases skip.

**Test.** `WitnessedTest.aSnapshotPastTheLostEntryHidesNothing`.
