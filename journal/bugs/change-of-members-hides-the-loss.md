# A change of members at a lost entry's index hides the loss

Status: fixed

**Found by** checking the proofs that a loss needs every witness away.

**How it showed.** In a test. A log had a change of members at the term and index of a receipt. After a snapshot, it passed for having that entry. That takes a leader that resumes with its memory, or a witness of 0.6.0.

**Cause.** Only batches had [digests](cold-copies-hide-the-loss.md), and a missing one says nothing.

**Fix.** The places between batches get the digest 0.

**Test.** `WitnessedTest.aSnapshotHidesNoEntryWhosePlaceAChangeOfMembersTook`.
