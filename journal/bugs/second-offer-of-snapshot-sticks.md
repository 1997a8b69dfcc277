# A restarted member stayed behind for good after a failed copy of a snapshot

Status: fixed

**Found by** the tester of the core, once, on starved cores.

**How it showed.** A member logged one failed copy, and then said for two minutes, until the run ended, that it was catching up.

**Cause.** If the leader offers the snapshot again that a member is still copying, JRaft puts the second offer in the first one's place. The first
then finds itself replaced and leaves, and nobody runs the second. Every later offer finds a copy that seems to be under way. The logs fit
this, but do not prove it.

**Fix.** Such an offer is refused before it reaches JRaft. The leader repeats it once the first copy has ended.

**Test.** `SnapshotTransferTest.twoOffersOfOneSnapshotAreBothAnswered` (`tools/mutants 1 one-copy-of-a-snapshot`).
