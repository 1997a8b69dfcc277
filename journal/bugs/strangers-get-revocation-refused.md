# Four tenants within their limits kept another from revoking for ten minutes

Status: fixed

**Found by** a review of the promises.

**How it showed** With a heap of 512 MiB, nine tenants took rules from large groups, with keys. A tenth had sent nothing, and all five of its changes got a 429: a new network, and the removal of a rule, a floating IP's port, its pairs and a way out.

**Cause** The shared room refused every change, however short its answer. And `Revocations.takesAway` knew five ways to take access away, of about thirty.

**Fix** From level 7, [whether a revocation passes depends on its caller alone](../room-to-revoke.md), and each field declares what takes access away.

**Test** `RevocationRoomTest`.
