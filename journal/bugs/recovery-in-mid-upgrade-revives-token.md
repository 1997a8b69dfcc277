# A recovery in the middle of an upgrade revived a revoked token

Status: fixed

**Found by** the tester of the known bugs.

**How it showed.** At feature level 4, two disks were lost with a revocation on them. A new history started, and the token worked.

**Cause.** A new history revokes tokens only from level 5, since a member of 0.3.0 would not do the same.

**Fix.** Below level 5 the leader puts an ordinary revocation of every token in the entry that starts the history. Every release applies
those, and no read passes before that entry. A leader of an older release still opens a history its own way.

**Test.** `HistoryOpeningTest.atEveryLevelTokensEndAndNumbersSkip`, which fails at levels 2 to 4 without the commands.
