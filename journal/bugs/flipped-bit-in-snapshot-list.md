# One bit in the leader's list of its snapshot stops all members

Status: fixed

**Found by** the tester of the input layer's core.

**How it showed.** A bit of the index in `__raft_snapshot_meta` flipped. A returning member took the offer for proof of a loss, and all three refused everything, also after restarts. With a low bit, that member never caught up.

**Cause.** JRaft reads that file anew for each offer, and it has no checksum.

**Fix.** `SnapshotFolders` keeps the file's bytes from when it was written or checked, and puts them back before JRaft reads others. At start, wrong names of files in it are mended from the checked state, and a wrong length no longer allocates up to 2 GB.

The other files that a running member reads again were checked by reading: segments, the state and its parts, `marks` and `recent` all have checksums. [The audit trail](damaged-audit-file-shows-no-gap.md) had a fault of its own.
A part that goes bad is still linked into later snapshots, and found only when it is sent or at the next start.

**Cost.** None.

**Test.** `SnapshotFoldersTest` flips a bit in each byte, while running and at rest. `SnapshotTransferTest.aLeaderSendsNoDamagedListOfItsSnapshot`.
