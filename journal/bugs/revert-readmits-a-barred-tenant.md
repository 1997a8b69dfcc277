# The revert of a deleted tenant put it back on a segment from which it had been barred

Status: fixed

**Found by** a tester of the fixes to reverts.

**How it showed.** An operator gave a VLAN to another tenant alone. The first tenant was deleted later, and its revert added it to `tenants` again, with its guest. Release 0.8.0 has this.

**Cause.** The plan went by the `tenants` of the moment, and not of the deletion.

**Fix.** It goes by the network as the deletion found it, and adds the tenant only if no other has been admitted since.

**Test.** `RevertPlanTest.aTenantIsNotReadmittedWhereAnOperatorHasChosenOthers`.
