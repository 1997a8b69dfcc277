# A revert took a locked port out of the subnet and groups in which an operator had confined it

Status: fixed

**Found by** a tester of the fixes to reverts.

**How it showed.** A port was locked, left enabled, and moved to a subnet and a group of its own. A revert moved it back. Release 0.8.0 has this.

**Cause.** Only the lock, the limits and `enabled` counted as restraints.

**Fix.** A locked port keeps its subnet, groups, filtering and address pairs, and what it needs for those is not deleted.

**Test.** `RevertPlanTest.aLockedPortStaysInItsSubnetAndGroups`, and `RevertModelTest`.
