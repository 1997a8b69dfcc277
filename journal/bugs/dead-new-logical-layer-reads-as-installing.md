# In mid-upgrade, the status missed a dead new logical layer until a change was late

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The new tier had the switches, and its only logical controller was killed. 25 s later the status said `installing: true`, and the gauges showed no shard unserved.

**Cause.** The old tier's nodes still served. The newer tier counted as failed only if a switch had lost its replicas, or a group had waited 10 s.

**Fix.** It has also failed if all replicas of one of its chassis shards say that they are cut off from the logical layer.

**Test.** `ChassisProgressTest.aShardIsCutOffOnlyIfAllItsReplicasAre` tries the judgement. Only the tester's script tries the status, and it failed without the fix.
