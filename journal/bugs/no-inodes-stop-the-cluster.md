# A disk with no free inode stopped the cluster, with no warning

Status: fixed

**Found by** a tester of what Tern relies on, by a tester of the operator's tools, and by reading.

**How it showed.** Small files took the inodes of three disks. The status had no advice. Changes were taken until the log needed a new segment, and then reads and revocations failed too.

**Cause.** `DiskWatch` counted only bytes, and the reserve held no inode.

**Fix.** `Blanks` holds 128 empty files, and a write that finds no room deletes one. `DiskWatch` reads the free inodes, warns, and calls the disk full under 64.
A quota shows in no count, so the disk is also full while the reserve cannot be refilled for a lack of room. No test has a quota.
The reserve is now opened for reading too, which the C library needs where a file system has no `fallocate`.

**Test.** `Ext4DiskTest.soTheyDoWithNoInodesLeft`.
