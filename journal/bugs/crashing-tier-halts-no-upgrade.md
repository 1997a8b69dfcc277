# Beside 0.7.0, a new tier that died did not halt the waves

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** Both new chassis controllers were dead for 15 s in the first wave. The state stayed `forward`, and the waves went on when they returned.

**Cause.** The pilot rested while it heard only rules 7, and stopped only a rollout that could go back.

**Fix.** An open rollout is never at rest, and a failed tier stops either kind. The halt reaches the other members without a chassis node.

**Test.** `PilotTest.besideRelease070ANewTierThatDiesHaltsTheWaves`, and `RolloutSimulationTest`.
