# Late in every resize and upgrade, the status said that changes were not installed

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed** Once the old tier had stopped, and until the input controllers had the new cluster file, `installing` was false. The advice was to start the retired tier again.

**Cause** Both went by the cluster file alone.

**Fix** A tier that the file does not name counts if all its chassis shards report, and all its logical shards follow. The advice is then to restart with the new file.

**Test** `LocalProceduresTest.lateInAResizeTheStatusKnowsThatTheNewTierInstallsChanges`, which fails without the fix.
