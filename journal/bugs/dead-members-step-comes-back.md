# A step that a member had filed as it died undid a later halt, or the end of the rollout

Status: fixed

**Found by** a tester of the fixes for rollouts. It came with the first form of [the filed order](../rollout-orders.md), and was in no release.

**How it showed.** A member was killed just after it had filed `next`. The operator said `back` elsewhere, was told "halted", and the waves went on when the member returned. A `back` that was filed so turned a finished rollout into a halted one, after the old tier had been retired.

**Cause.** A filed step is offered until something outranks it. `back` on a halted rollout filed nothing. And a stop counted for 10,000 steps, so that it would win any race.

**Fix.** Each step counts for one. `back` always files a step. A stop or an end is filed again, until a majority has it as the first order of its step.

**Test.** `PilotTest.aRepeatedHaltOutranksAnEarlierWordToGoOn`, and `dieWithAStep` in `RolloutSimulationTest`.
