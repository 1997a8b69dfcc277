# A revert with dry_run in its body was saved

Status: fixed

**Found by** a tester of the clients, in 0.8.0.

**How it showed.** `curl -d dry_run=true` got a 200, and the revert was saved.

**Cause.** The body was never read.

**Fix.** A body that is not empty, `{}` or `null` is a 400.

**Test.** `PuttingBackTest.aBodyIsRefusedAndSavesNothing`.
