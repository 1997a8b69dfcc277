# After a restore in the middle of an upgrade, a new switch got no changes

Status: fixed

**Found by** the manual's run, `testing/manual/run --from OLD NEW begin_upgrade restore`, with 0.4.0.

**How it showed.** A switch that was registered after the restore was never confirmed. For a while the run skipped that check, and the manual said to finish the upgrade first. Both are undone.

**Cause.** The new history's groups had 51 bits, and the chassis controllers were still those of 0.4.0, which [spill such a group](new-switch-after-restore-is-foreign.md) into the rules version.

**Fix.** Members of both releases must apply the opening entry alike, so only its time can differ. At level 5 the leader puts a tenth of the clock there. Numbers then rise by 100 a
millisecond, and keep under 48 bits until 2059. No cluster keeps up with that either, since a change takes 14 µs to apply. Masking the group in the records was rejected: members of both releases send one stream, and their digests must agree.

The jump has 16 digits as before where they are needed for right answers: if the state or a chassis controller has such a group already, or if a forced recovery hears no
chassis controller, since a switch may then hold one unseen. In those cases, and if a member of 0.4.0 leads the recovery, 0.4.0's fault remains until its tier is replaced.

**Test.** `HistoryOpeningTest.atLevel5TheNumbersFitTheOlderVersionRule`, and the run above, both of which fail without the fix. `atLevel5TheNumbersStillPassAnEarlierRecoveryOfRelease040` holds the exceptions.

**Cost.** A restore of 0.4.0's backup can have lower numbers than the cluster that it replaces, if that went through a recovery after the backup. They never repeat.
The tester of this fix showed that such a group then got a 404, and a feed from it stayed silent, as with level 4's 14 digits before. After a jump, a group over twice the newest now gets a 410,
and such a revision revives no deleted resource (`NewHistoryTest`, `HistoryOpeningTest.aRevisionOfAWiderHistoryRevivesNothing`).
