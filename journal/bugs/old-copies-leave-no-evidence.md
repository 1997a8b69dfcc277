# Old copies of most disks go unnoticed if nothing else remembers the lost changes

Status: limit

**Found by** reading [the fix for forked histories](switch-follows-forked-history.md).

**How it showed.** A token was revoked, all controllers stopped, and the input controllers came back with disks from before. The token worked, and nothing was reported.

**Cause.** The revocation touched no switch, and the lower layers kept nothing across a restart.

**Fix.** While one lower controller is in reach, and has kept running or [kept its folder](restart-erases-receipts.md), its [receipt](../receipts.md) keeps the old copies from electing anyone (`WitnessedTest`). None is possible where no evidence is left. Every disk, process and switch is then as if the power had failed when the copies were taken, and that
cluster must come back with its tokens. Starting a new history after each power loss would revoke saved tokens on an ordinary fault.

The same goes for disks that drop all of their last synced writes: whatever Tern wrote for the change is just what they drop.

No other witness closes it. The lower layers may all come back empty. And the gate hears
every member after a reboot, so one input controller's disk that still has the change is enough. When none has, the change is gone whatever Tern does, and only the noticing is in question.

Where a switch has evidence, it [is now kept](evidence-of-old-disks-is-forgotten.md), but for two cases. A switch that 0.4.0 wrote last has no mark. And marks are kept for 16 million groups.

**Checked** by a fixer who did not write it. With no evidence left, the argument holds. Reading for evidence that is left but unused found [a slow disk](slow-witness-disk-hides-the-loss.md) and [copies that grow](copy-that-grows-hides-the-loss.md), and [one case](snapshot-leaves-no-receipt.md) in which none was made. All are mended.

A witness that is only out of reach no longer hides the loss, if all members have rebooted: they [wait for one](../failing-closed.md). What is left is the [limit on rollbacks](rolled-back-machine-votes-away-change.md), where the attempts to break it are.

**Test.** `NewHistoryTest.oldCopiesOfAllDisksReviveNoToken`, `FailingClosedTest.oldCopiesWaitForAWitnessThatIsOutOfReach` and `DataFolderTest.nothingVouchesForADiskThatHasDroppedItsLastWrites`.
