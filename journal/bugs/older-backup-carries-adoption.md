# A backup of 0.4.0 or earlier carried its adoptions into the restored cluster

Status: fixed

**Found by** the tester of [the fix for later backups](backup-carries-adoption.md).

**How it showed.** A backup at level 5 had `adopt_from` set. The restored cluster rewrote a switch that held that cluster's rules, with no `tern adopt`.

**Cause.** A restore begins at the backup's level, where members of older releases must apply its first entry alike. By level 6 the switches are rewritten.

**Fix.** `tern restore` clears the field as it copies an image of versions 1 to 5, also on deleted switches. Every member starts from that copy, whatever its release.
`OlderImages` holds one block at a time. Patches in the leader's first entry were rejected, since they would miss deleted switches.
Since 0.6.0 a restore begins at level 6 or above, whose first entry ends adoptions, and that copy is gone.

**Test.** `DeletedSwitchesTest.noAdoptionOutlastsTheRestoreOfAnOlderBackup`, and `StoredFormatTest`, which now restores each release's backup with the command. Both fail without the fix.
On a running cluster with one member of 0.4.0, a switch and a deleted one kept their rules after this release's `tern restore`, and lost them after that of 0.4.0.
