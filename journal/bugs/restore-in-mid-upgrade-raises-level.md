# A restore in the middle of an upgrade ended the older members for good

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** A backup was restored on the one upgraded member. The level jumped to 5, and the members of 0.3.0 ended at every start.

**Cause.** The first leader offered its own highest level, as at a founding.

**Fix.** A restore begins at the backup's level, or at 4 if that is lower, and the level rises as in an upgrade. That is safe only since
[tokens are revoked at level 4 too](recovery-in-mid-upgrade-revives-token.md).

**Test.** `HistoryOpeningTest.aRestoreKeepsTheBackupsLevelIfThatCanSkip`, which fails if the highest level is offered.

**Cost.** After a restore of an older backup, new features wait until every controller has been heard.
