# After a restore, a port that asked for no ofport got a 503 for the one that Tern chose

Status: fixed

**Found by** the tester of the operator's tools, as a lead.

**How it showed** Another tenant had released the number just before the backup, and the switch had yet to be adopted. Every retry met the same number.

**Cause** An allocation passes over a released number for 200,000 revisions. A new history skips far more, which ended every rest at once.

**Fix** From feature level 6 the skipped revisions do not count. A backup from a lower level must replay as it did, so there the refusal stays until
the switch is adopted or the port names an `ofport`. Writing another choice into the operation, as for outside addresses, was considered: it would move the
switch's cursor otherwise in a replay.

**Test** `HistoryOpeningTest.anAllocationStillPassesOverAnOfportThatTheSwitchHasYetToLetGo`, which fails without the fix.
