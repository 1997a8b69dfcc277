# A loss of power in the middle of an append revokes every token

Status: fixed

**Found by** the tester of the input layer's core.

**How it showed.** The later pages of an unsynced append reached the disk, and its first did not. With two of three members so torn, a new history began. A sole member never started again.

**Cause.** A bad record with a good one behind it always counted as damage, though `log/end` showed that it was never acknowledged.

**Fix.** If the good records reach the mark, the rest of the last segment is torn. The cut is at the first bad record, never at the mark. Only a mark with a new flag counts so, since 0.5.0 raised its mark after it had acknowledged.

Likewise, damage in a segment that the snapshot wholly covers used to drop all later segments. Now only that segment goes.

**Cost.** One byte in `log/end`, which older releases ignore. A folder that an older release wrote last is judged as before, once.

**Test.** `TornAppendTest` has every subset of five pages, with and without peers. `DataFolderTest.damageInASegmentThatTheSnapshotCoversLosesNothing`.
