# A change of members went on after its token was revoked, or after a later one that changed nothing

Status: fixed

**Found by** reading the fixes for [revoked tokens](revoked-token-issues-another.md) and [paused members](stale-members-set-undoes-later-one.md).

**How it showed.** A member took a list and was paused. The operator set the members to what they were, which succeeded. The member woke and
applied its list. Likewise a member worked towards a list for up to two minutes after the token was revoked.

**Cause.** The caller was checked once. And a change that finds nothing to do leaves no entry against which a later step could be held.

**Fix.** Before each step the member checks that the token stands, that the client still waits, and that it has not itself been paused for 3 s,
after which it might not know either yet. A step that the leader has begun is finished, since it began before the revocation was answered.

`forget` has its token checked in the log, and a copy that lay unread is dropped. But a member that woke could send a proposal to a new leader
before its next tick had expired it. It now expires them first.

**Test.** `ReplacementTest.aChangeAtAPausedMemberDoesNotFollowOneThatKeptTheMembers` and `aChangeEndsOnceItsCallerMayNoLongerMakeIt`
(`tools/mutants 1 ending-a-paused-change asking-the-caller-again`), and `ProposerTest.aMemberThatWakesAfterTheDeadlineDoesNotSendItAgain`.
