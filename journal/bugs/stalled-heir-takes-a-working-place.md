# A logical node that is still cut off takes a working replica's place

Status: fixed

**Found by** the planner's simulation, once it drew stuck, full and half-heard nodes of both layers.

**How it showed.** A logical node was cut from the chassis layer, and lost its shards. Each time that it was tried again, it took a shard from a sound node, which then had one working replica for some seconds.

**Cause.** A move ended once its heir had loaded. This node loads, since it hears the layer above.

**Fix.** A stalled heir counts as not loaded, so the move waits, and is given up after 5 s. A drain may still fall back on such a node.

A chassis node dials switches only for shards that it holds. So one that is cut from them can be tried only as a holder, beside a twin that works, and ever less often.

**Test.** `PlannerTest`: `aLogicalNodeThatNoChassisNodeReachesTakesNoWorkingReplicasPlace` and `besideStuckFullAndHalfHeardNodesItComesToRestWithTwoWorkingReplicasOfEachShard`. On a running cluster the cut node held a shard again within 45 s before the fix, and none after it.
