# After `trust-disk`, the same lost group stopped the cluster again

Status: fixed

**Found by** the tester of the fixes to `installed`.

**How it showed.** Old disks came back, and the log reused a lost group's number. The cluster rightly stopped, was recovered, and stopped again at once.

**Cause.** A fault of the new check for a log that went back. A chassis controller that had yet to reload still stood on the lost chain, and that was held against the new history.

**Fix.** A group from before the new history is no evidence.

**Test.** `InstallsTest.aReplicaOfALostHistoryIsNoEvidenceAgainstTheNewOne`, which failed without the fix.
