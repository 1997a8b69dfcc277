# A read that waited at a lagging member could answer a token that was revoked meanwhile

Status: fixed

**Found by** the tester of [the fix for cut-off members](cut-off-member-says-port-is-down.md).

**How it showed.** Reads that ran out up to 0.15 s after a revocation got 200, in two of five runs on overloaded cores. A test that holds one member back shows it each time. The answer had nothing from after the revocation.

**Cause.** The last check of the token took a new barrier only if the member had noticed a cut or a pause.

**Fix.** Every read with `wait` takes one.

**Cost.** One more barrier for each such read with a token that can be revoked. It was not timed.

**Test.** `LaggingMemberTest.aWaitThatRunsOutAnswersNoTokenThatTheOthersHaveRevoked`, which fails without the fix.
