# With expired certificates in the lower layers, the status said `installing: true`

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** Every logical and chassis controller was listed as unreachable, and no change was installed. But `installing` was true, and the advice did not say that changes wait.

**Cause.** A probe that meets an expired certificate makes up a report, to give the reason. Any report counted as an answer.

**Fix.** Such a report does not.

**Test.** `StatusRoutesTest`.
