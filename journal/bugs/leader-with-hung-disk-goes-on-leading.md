# A leader whose disk hangs goes on leading a quiet cluster

Status: fixed

**Found by** the tester of the input layer's core.

**How it showed.** The leader refused its own proposals, so it neither failed a dead gateway over nor replaced a replica.

**Cause.** It handed over only once JRaft's queue for the disk was full.

**Fix.** A write that has taken 5 s now counts as a stall. So 2 s later the leader asks a follower that is not stalled to stand.

**Cost.** None.

**Test.** `HungDiskTest.aQuietLeaderWhoseDiskHangsHandsOverToo`.
