# After a failed sync

**Problem.** A member stopped when a sync failed, and that looked like enough. It was not: Linux marks the
failed pages clean and reports the error once. The restarted member read the entry back from the page cache,
synced again with success, and acknowledged more entries after it. `FailedSyncTest` shows it on a real ext4
over a loop device whose backing file cannot grow. With 0.2.0's code the log ends at entry 3 before a remount
and at entry 1 after it.

| option | verdict |
| --- | --- |
| Sync again at start, as 0.2.0 did | Writes nothing |
| Cut the log back to the note's last entry | Needs the note, and a sole member may have none. Not built |
| Drop the cache, or read with `O_DIRECT` | Java has no `fadvise`, and some file systems lack `O_DIRECT`. Not built |
| Write the same bytes again in place | Probably enough on ext4, but it rests on what state a file system leaves a failed extent in. Not built |
| **Copy the last segment to a new file, sync, rename** | Assumes nothing about the old file. One 8 MB copy for each start |

Only the last segment is written in place. Every other file gets its name after a good sync, so for those
the start syncs only the folders.

**The same fault elsewhere.** Looking for the kind, and not the case, found a second one. JRaft's copier
swallows the result of the sync when it closes a fetched file, and our check of the copy read the page cache.
A fetched file is now copied once more through our own writer. That doubles the writes of a snapshot transfer.
This path has no test with a failing device.

**Wrong guess.** We expected to need `dm-flakey` and a virtual machine. A sparse loop file on a full tmpfs fails
just the blocks that were never written, and the test takes 0.2 s.

**`tern restore`** was suspected of ignoring two failed syncs of folders. `strace` failed each of its nine syncs in turn, with `EIO` and with `ENOSPC`, and the command exited with 1 every time.
