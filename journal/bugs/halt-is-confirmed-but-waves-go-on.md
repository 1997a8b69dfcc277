# A halt that no other member had heard got a 200

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** In an upgrade from 0.7.0, a follower was cut off from the new chassis controllers. It answered `tern rollout back` with "has halted", and the leader finished the rollout.

**Cause.** At level 8 the order lived in memory, and only chassis nodes carried it. The follower kept its step although none took it, tried again, found its own step and called that done.

**Fix.** The order counts once a majority of members has it in a file, and the call fails until then. [The design](../rollout-orders.md) has the rest, and two holes of the first attempt.

**Test.** `RolloutSimulationTest`, by "No confirmed halt is lost" and "No switch moves after a confirmed halt". `PilotTest.aRepeatedHaltOutranksAnEarlierWordToGoOn`.
