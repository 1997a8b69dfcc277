# A drain leaves a shard to a replica that reaches no switch

Status: fixed

**Found by** the tester of healing and placement.

**How it showed.** With one of two chassis nodes cut from the switches, the drain of the other succeeded, and nothing was installed for 45 s. It showed in one run of three. Why the other runs passed is not known.

**Cause.** A drain asked only whether the twin had loaded.

**Fix.** A [stalled twin](stalled-twins-are-never-replaced.md) does not run the shard, so the draining node keeps its place until a sound heir has loaded.

**Test.** `PlannerTest.aDrainLeavesNoShardToAStalledOrDeadTwinAlone`.
