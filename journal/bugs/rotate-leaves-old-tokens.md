# One lost answer stopped `tern token rotate` with old tokens alive

Status: fixed

**Found by** the tester of clients.

**How it showed** The retry of a revocation got a 404 for the token that it had just revoked, and the command gave up.

**Cause** Revoking and forgetting ignored the `Idempotency-Key`.

**Fix** Their answers are kept, as [for issuing](retry-revives-revoked-token.md). Keeping them by key and request together was [a mistake](token-key-is-reusable.md).

**Test** `OperatorsCallsTest.aRetriedRevocationOrForgettingGetsTheFirstAnswer`. It fails without the fix.
