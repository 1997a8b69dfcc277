# The idempotency key of a call for a token was accepted again for another request

Status: fixed

**Found by** the tester of clients.

**How it showed** A key issued a token, and was then taken for a change, and for any number of revocations. The manual promises a 409 for the same key with another request.

**Cause** The fixes of [issuing](retry-revives-revoked-token.md) and [revoking](rotate-leaves-old-tokens.md) gave each sort of call keys of its own, so that a used key would never hold up a revocation.
The manual then got a sentence that said so. 0.4.0's had no such exception, and its calls for tokens named the same header.

**Fix** A caller has one space of keys, from feature level 6. A revocation under a used key is a 409, as a change that disables a port always was. It never gets a 200 without revoking,
nobody else's keys or full room can hold it up, and it needs no key. Logged calls of the earlier form have another type, and replay as they did.

**Test** `OperatorsCallsTest.aKeyServesOneRequestOfWhateverSort` and `aKeyIssuesOneTokenAndNoOtherCallersKeyHoldsUpARevocation`. Both fail without the fix. The second demanded the reuse, and was rewritten.
`IdempotencyTest.aCopyThatOutlivesItsTwinsAnswerIsNotApplied` used one key for two requests, and now has two.

**Cost** A program that relied on 0.4.0 ignoring a revocation's key must draw a new one. The changelog says so.
