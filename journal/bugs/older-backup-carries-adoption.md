# A backup of 0.4.0 or earlier still carries its adoptions

Status: open

**Found by** the tester of [the fix for later backups](backup-carries-adoption.md).

**How it showed.** A backup at level 5 had `adopt_from` set. The restored cluster rewrote a switch that held that cluster's rules, with no `tern adopt`.

**Cause.** A restore begins at the backup's level, where members of older releases must apply its first entry alike. By level 6 the switches are rewritten.

**Fix.** None was built. The leader could put a patch for each switch in that entry, or `tern restore` could rewrite the state. The first misses deleted switches, and the second loads all the state in the command's heap.
It takes a backup of a cluster that was itself restored, and switches that have gone back to the cluster before that one.

**Test.** `DeletedSwitchesTest.noAdoptionOutlastsTheRestoreOfAnOlderBackup`, which is expected to fail.
