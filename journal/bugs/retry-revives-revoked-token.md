# A retry of a token's issue made a second, working token once the first was revoked

Status: fixed

**Found by** the tester who records clients' requests, and the tester of storage.

**How it showed** Issue a token under a key, revoke it, and let the first request arrive again: 200, with another token that works.

**Cause** A request was known only by the tokens that were still held. Calls for tokens did not keep their answers.

**Fix** From feature level 6, `Command.OnBehalf` carries the caller and the key of a call that issues, revokes or forgets. Its answer is
kept with those of changes: the token's hash and salt, never its secret. A retry gets the first answer, whose token stays revoked.
The caller is checked when the call is applied, so a call that is delayed past its caller's revocation gets a 401.
For a while these calls had [keys of their own](token-key-is-reusable.md).

**Test** `OperatorsCallsTest`, and `TenantAccessTest.aRetriedRequestGetsTheSameTokenAnywhere`. They fail without the fix.

**Cost** A new command. One key for two different requests to issue is now a 409. During an upgrade the old behaviour lasts until the level rises.
