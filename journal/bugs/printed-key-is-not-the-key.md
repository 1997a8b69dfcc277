# The key that a command printed applied its change again when it was sent as a header

Status: fixed

**Found by** the independent check in the middle of 0.8.0. It was never released.

**How it showed.** `tern apply` lost its answers and printed `K/in-doubt-since-N`. Sent as `Idempotency-Key`, or given to 0.7.0's command, that was a new key, so the change was judged afresh.

**Cause.** Only the new command took the date off the key.

**Fix.** The input controllers read the header with the same code, and refuse a key whose date is over 9 minutes old with a 408. Those of 0.7.0 do not, so this holds once all are upgraded.

**Test.** `ConditionalRequestsTest.aKeyAsTheCommandPrintsItRepeatsItsChangeUntilItIsTooOld`.
