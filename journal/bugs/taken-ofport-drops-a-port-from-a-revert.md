# A revert left a port out, or was refused, if its ofport was taken while it was worked out

Status: fixed

**Found by** a tester of the fixes to reverts.

**How it showed.** Another tenant's port moved to the old number. In 27 of 40 tries the revert was a 409, as in 0.8.0, or a 200 without the port, which the trials had brought.

**Cause.** The stamp covers only the tenant. The trial and the log saw a later state than the plan had.

**Fix.** A trial that meets a taken ofport leaves the number out. From level 10 on the log calls such a revert overtaken, so it is planned again. The same holds for an external network that has changed.

**Test.** `RevertPlanTest.anOfportThatPassesOnWhileThePlanIsMadeLosesNoPort`.
