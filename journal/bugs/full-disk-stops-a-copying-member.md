# An input controller exited if its disk filled while it copied a snapshot

Status: fixed

**Found by** `FullDiskTest.soDoesOneThatNeedsASnapshot`, in one run on a crowded machine, after other cases had made the snapshot larger.

**Cause.** A member waits for 64 KB of room before it begins a copy. JRaft writes the files itself, reports a lack of room as EIO, and stops the member for that.
The test had passed only because its member usually had no room at all, and so never began.

**Fix.** After such a copy, `SnapshotFetch` writes a probe, which draws on the reserve or waits for room. If that succeeds the copy only counts as failed, and the leader offers it again. A broken disk still stops the member.
The next copy waits, for up to a minute, until there is more room than the last one took. Each file and link is first made through the reserve, which has inodes, and one that still cannot be made fails only the copy.
The copy does not draw on the reserve's bytes. That is sized for the log, which a whole snapshot would starve.

**Test.** `FailedSyncTest.aCopyThatOnlyFoundNoRoomMayBeTriedAgain`, `butNotBeforeThereIsMoreRoom` and `aCopyFindsInodesInTheReserve`. A case of `FullDiskTest` that left 128 KB free passed without the fix, for a reason that was not found, and was dropped.
