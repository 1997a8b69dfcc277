# `?dry_run=true&dry_run=false` saved, and a body's `cascade` outranked `?cascade=false`

Status: fixed

**Found by** the tester of the clients.

**How it showed** A request that said two things silently did one of them.

**Cause** The last value of a parameter won, and the URL and the body were not compared.

**Fix** Two different values for one parameter, other than `label`, are a 400. So is a `cascade` or `if_revision` in the body that differs from the URL's.

**Test** `TrueAnswersTest.aRequestThatSaysTwoThingsDoesNeither`, which failed without the fix.
