# A member that was paused for 11 minutes applied a retried change again

Status: fixed

**Found by** the tester of the core.

**How it showed** A follower was paused while it held a change. The client retried elsewhere, and the operator later undid the change. The
follower woke after the key had expired, and saved its copy as new.

**Cause** Keys expire, and nothing bounded the age of a copy.

**Fix** From feature level 6 a request with a key carries the time at which it came, by the clock that expires keys. If its key has no
answer and it is over 30 s old, the log refuses it.
A check in the member alone would leave a gap, since a pause can come just after it.

**Test** `IdempotencyTest.aCopyThatOutlivesItsTwinsAnswerIsNotApplied`. It fails without the check.

**Cost** Nine bytes for each change in the log. A member that has applied the log more than 30 s late gets a 503 for its changes.
