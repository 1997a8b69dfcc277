# A recovery from a removed member's disk elects nobody if its peers were replaced too

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** All three input controllers were replaced in turn, and the new ones lost their disks. They were started with the first old machine, and a file that named the four. `trust-disk` succeeded at each, and nothing was served.

**Cause.** The old disk's voters stayed the voters. Half of them were gone for good, and `members set` needs a leader.

**Fix.** After `trust-disk`, a member calls on the holder of the best disk. If too few of its voters run or are in its cluster file, that takes the file's members instead.
It does so only while it has no leader, hears all of those, and finds a name among them that its log lacks. So a member whose peers are merely down or cut off still waits for them.

**Test.** `LostDisksTest.theOnlyDiskLeftNamesMembersThatAreGone`.
