# A delete ignored a stale `revision`

Status: fixed

**Found by** the tester of the clients.

**How it showed** A patch with an old `revision` got 412, and a delete with the same one got 200.

**Cause** The parser dropped `revision` from deletes, and the OpenAPI document said that it was ignored everywhere.

**Fix** The parser keeps it, and from feature level 6 on the state machine refuses a stale one. Below that it is dropped as before, so that a retry at an older member still finds its answer.

**Test** `TrueAnswersTest.aDeleteWithAStaleRevisionDeletesNothing`, which failed without the fix.
