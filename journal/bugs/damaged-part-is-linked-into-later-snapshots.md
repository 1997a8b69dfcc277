# A damaged part of a snapshot is linked into later snapshots

Status: open

**Found by** the tester of the core, by reading. It was reproduced once on a running sole member.

**How it showed.** One bit of a part was flipped while the member ran. It took two more snapshots, was killed, and refused to start. A sole member then needs a backup, though its memory had held the whole state.

**Cause.** `SnapshotFile.create` makes a hard link to each unchanged part of the previous snapshot. It checks that the file exists, but does not read it.

**Fix.** None was built. Checking each part before it is linked would read the whole state at every snapshot.

**Test.** `SnapshotFileTest.aDamagedPartIsWrittenAgain`, which is expected to fail.
