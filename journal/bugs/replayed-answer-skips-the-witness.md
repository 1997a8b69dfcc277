# An answer that is looked up by its idempotency key awaits no witness

Status: fixed

**Found by** reading [the fix for first answers](answer-precedes-its-receipt.md).

**How it showed.** Only in a unit test: a member that a witness refuted still replayed a 200.

**Cause.** The lookup's command did not count as a caller's.

**Fix.** It does.

**Test.** `SubmitterTest.anEarlierAnswerAwaitsAWitnessToo`.
