# Damage to a snapshot's list in the middle of an offer stops the leader

Status: fixed

**Found by** repeating the newest tests on busy cores.

**How it showed.** In one of 24 runs, `SnapshotTransferTest.aLeaderSendsNoDamagedListOfItsSnapshot` halted its JVM with "Fail to open snapshot". Another 189 runs passed.

**Cause.** [The list was checked](flipped-bit-in-snapshot-list.md), and then JRaft read it again. Damage between the two went unnoticed. A leader opens its snapshot over and over while a member that needs it is down.

**Fix.** `SnapshotFolders` also checks the list after JRaft has read it. If that check mends it, the snapshot is opened again.

**Cost.** One more read of a small file for each offer.

**Test.** `SnapshotFoldersTest.soItDoesIfTheBitFlipsInTheMiddleOfAnOffer` failed five times of five without the fix.
