# On default ext4, the reserve gave the shipped units nothing

Status: fixed

**Found by** a tester of what Tern relies on.

**How it showed.** A process of root's filled each disk once, and the leader was killed. The others could not write a vote, and elected nobody. `FullDiskTest` runs as root on tmpfs, and could not see it.

**Cause.** ext4 keeps 5% for root. Once root has used that, each block that is freed goes back to that share.

| Option | Verdict |
| --- | --- |
| `CAP_SYS_RESOURCE` in the unit | It helps only under that unit, and lets the process raise its limits and pass quotas |
| Warn, and advise `tune2fs -m 0` | The default stays broken |
| Allocate nothing ever, also for snapshots | JRaft makes a folder for each, which needs a block |
| **Use the same blocks again for what an election, an append and a start need** | Built |

**Fix.** On a tight disk a small file, or a start's copy of the last segment, is written into one of the `Blanks`, and the file that it replaces becomes the blank.
The spare segment outlasts a restart, and is begun before an append would make the last one grow. The status's advice counts what is owed to root's share.

A tester then showed that a deposed leader gave a segment's blocks away when it cut its log. On a tight disk the tail is now zeroed in place.

**What is left.** No snapshot can be written meanwhile, so the log stops after the spare: 8 to 16 MB. The manual says so. A cut that drops a whole segment, just after one was begun, still gives its blocks away.

**Test.** `Ext4DiskTest.revocationsAndRestartsGoOnThoughRootHasTakenEveryBlock`, and `DataFolderTest.onAFullDiskACutKeepsTheSegmentsBlocks`.
