# A tenant that has filled twice its room for kept answers cannot take a rule from a large group

Status: fixed

**Found by** the tester of [the bound on those answers](revocations-fill-heap-with-answers.md), which caused it.

**How it showed** A tenant replaced one rule of a group of 1,000 rules 621 times in 48 s, each time with a key. `tern apply` could then take no rule away, and was told to wait 611 s. 0.4.0 promised that such a tenant can still take rules away.

**Cause** The answer repeats the whole group, and is kept for the key. Past 32 MiB only deletions and short answers pass.

**Tried** The last 8 MiB were kept for changes that add no rule. The tester then got the 429 at the 171st removal in place of the first.

**Fix** From level 7, a revocation whose answer finds no room is [answered without its resources](../room-to-revoke.md), the first time and for each retry.

**Test** `IdempotencyTest.anyNumberOfRulesCanBeTakenFromALargeGroup`, which was an expected failure.
