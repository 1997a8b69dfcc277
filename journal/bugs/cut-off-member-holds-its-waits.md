# An input controller that is cut off holds its waiting clients until their timeout

Status: fixed

**Found by** trying to repeat [a find of the region](cut-zone-gets-many-refused.md), that such a member took requests for 9 s.

**How it showed.** It refused new requests after 0.2 to 0.3 s, in four cuts of four. But a client whose change had been saved just before the cut was held for its whole timeout of 9 s, and a second more.

**Cause.** A wait looked at whether its controller was out of touch only when its time ran out.

**Fix.** After 5 s out of touch, it ends with the answer that sends the client to another. A write with no idempotency key cannot be retried, and still waits.

**Cost.** In an outage of the majority, waits end after 5 s too, and must be repeated.

**Test.** `OutOfTouchTest.oneThatIsStillCutOffSendsItsClientElsewhere`.
