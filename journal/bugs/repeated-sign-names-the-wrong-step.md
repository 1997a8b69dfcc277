# A repeated `--replace-authority sign` told the operator to run `add`

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The next step was `retire`, and `add` was refused.

**Cause.** One message stood for both a replacement that had not begun and one that had signed.

**Fix.** Each has its own.

**Test.** `AuthorityTest.aReplacementKeepsEveryLinkAndVoidsAFormerNode`.
