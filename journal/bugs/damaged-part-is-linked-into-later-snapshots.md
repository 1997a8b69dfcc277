# A damaged part of a snapshot is linked into later snapshots

Status: fixed

**Found by** the tester of the core, by reading. It was reproduced once on a running sole member.

**How it showed.** One bit of a part was flipped while the member ran. It took two more snapshots, was killed, and refused to start. A sole member then needs a backup, though its memory had held the whole state.

**Cause.** `SnapshotFile.create` made a hard link to each unchanged part of the previous snapshot. It checked that the file exists, but did not read it.

**Fix.** It checks each part's checksum first, on the snapshot's own thread, and writes a damaged one again from memory.

**Cost.** Each snapshot reads all kept answers, usually from the page cache. The pause between snapshots is ten times their processor time, so it grows to match.

**Test.** `SnapshotFileTest.aDamagedPartIsWrittenAgain`.
