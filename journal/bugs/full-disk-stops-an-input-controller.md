# An input controller exited on a full disk, and could not start again

Status: fixed

**Found by** filling the disks of a running cluster.

**Cause.** Any write that failed stopped the process, and a start copies the last segment.

**Fix.** [A reserve, and waiting for room](../full-disks.md).

**Test.** `FullDiskTest`, which needs root. Without the reserve, the member with the full disk does not come back.
