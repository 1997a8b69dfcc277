# After the restore of an older release's backup, `tern adopt --all` failed with a 404

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The backup's last change had deleted a switch, which was emptied. The status listed it as to be adopted, and the command said that there is no such switch.

**Cause.** A restore dropped emptied switches only if it began at feature level 6, and it begins at the backup's.

**Fix.** They also go when a cluster with a new history rises to that level.

**Test.** `DeletedSwitchesTest.oneThatWasEmptiedGoesWhenTheLevelOfAnOlderBackupRises`.
