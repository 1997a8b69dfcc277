# The 429 for a full room of kept answers said to retry in a second, for ten minutes

Status: fixed

**Found by** the tester of the known bugs.

**How it showed** Twenty obedient retries all got 429, and no metric moved.

**Cause** Every temporary refusal had `Retry-After: 1`.

**Fix** The answering member works out, on a worker, when enough of the oldest answers will have expired. The metric counts these as `kept_answers`.

**Test** `SubmitterTest.aFullRoomSaysWhenItWillTakeANewKey`, which failed without the fix.
