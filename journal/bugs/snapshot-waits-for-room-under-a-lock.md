# A snapshot that waited for room froze its member

Status: fixed

**Found by** `FullDiskTest.aMemberWithNoReserveLeftWaitsForRoom`, after another case had been added before it.

**How it showed.** The member's status said that its Raft thread had stopped, though its log still had room.

**Cause.** The wait for room was in `SnapshotStorage.create`. JRaft calls that under a lock which it also takes when it steps down.

**Fix.** `SnapshotOffers` waits first, on its own thread. `create` waits only if its folder then cannot be made after all.

**Test.** That one, when a snapshot falls due before a segment.
