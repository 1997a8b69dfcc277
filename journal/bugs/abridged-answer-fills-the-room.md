# After one answer that was too long to keep, a tenant's keyed changes got 429s

Status: fixed

**Found by** the tester of [the fix for long answers](kept-answer-ends-inputs.md).

**How it showed.** The long change got its 200. For ten minutes, a small one then got "too many idempotency keys".

**Cause.** An abridged answer counted at its whole length, which was twice the tenant's room.

**Fix.** One that is abridged for its own length counts as it is kept. One that is abridged because the shared room is full still counts whole.

**Test.** `AnswersTest.aVeryLongAnswerIsKeptWithoutItsResources`.
