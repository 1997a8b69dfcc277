# A command said that nothing was applied, or that all was, on a proxy's word

Status: fixed

**Found by** a trial behind a stand-in for a proxy. The other cases came from reading what each answer proves.

**How it showed** A proxy passed a change on, lost its connection and answered 503. `tern apply` exited with 3, "nothing was applied", and the change was saved.
An empty 200 read as "saved in group 0", and a 500 as a refusal. `tern members set` said "not applied" after a 503 that can follow any of its steps.

**Cause** The client judged an answer by its status alone.

**Fix** `CallEffect` judges an answer by who gave it and what the request does. Only Tern's own document says that a write was not applied. Anything else leaves it in doubt, and it is sent again under its key.

**Test** `TernClientTest.aProxysOwnAnswerLeavesAWriteInDoubt` and the five after it, `DoubtfulAnswersTest.aProxys503MayFollowTheSaving`.

**Limit** A proxy that itself retries a write at another controller hides the first try.
