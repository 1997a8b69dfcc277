# A retried revert did not name what it had not restored

Status: fixed

**Found by** two testers, in 0.8.0.

**How it showed.** The first answer was lost, and the command sent the revert again. It printed plain success, though a port had come back unbound. A revert's 404 or 412 was not kept for its key either.

**Cause.** The names came from each try's own plan, and a retry's is made after the first took effect.

**Fix.** From level 10 on, they are in the command and in the kept answer. After 10,000 they are only counted. A refusal is kept too, unless it is temporary or a 410.

**Test.** `RevertPlanTest.aRetryNamesWhatTheFirstTryDidNotRestore`, `PuttingBackTest.aRetryNamesTheSameAsNotRestoredAndARefusalIsKept`.
