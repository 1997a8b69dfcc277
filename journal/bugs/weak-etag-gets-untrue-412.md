# A weak ETag got a 412 that said the resource had changed

Status: fixed

**Found by** trying 0.7.0 as operators run it.

**How it showed.** Behind a proxy that compresses, every `If-Match` failed so.

**Cause.** Weak tags are dropped before the log sees the condition.

**Fix.** The API rewords that refusal, so the state machine is as it was. Taking weak tags would break RFC 9110.

**Test.** `ConditionalRequestsTest.aWeakTagIsRefusedAsSuch`.
