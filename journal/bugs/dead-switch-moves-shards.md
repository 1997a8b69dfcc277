# A dead switch makes a sound chassis node count as stalled

Status: fixed

**Found by** the tester of [the healing of stalled nodes](stalled-twins-are-never-replaced.md), which caused it.

**How it showed.** With four chassis nodes and two switches, one switch died. There were 65 new maps in 180 s. With three nodes, a dead node's shards got no second replica, since the only heir counted as stalled.

**Cause.** A node that reached none of its switches called itself blocked. I had seen that dead switches look the same, and wrongly expected a few moves and then rest.

**Fix.** A node is blocked only if a twin reaches a switch that it misses. After 5 s of that it stays so until it reaches any, so that moving the proof away does not clear it. Two twins that share all their live switches and are both cut from them look like dead switches, and are left alone.

**Test.** `MovingShardsTest.aNodeIsBlockedOnlyIfItsTwinShowsThatItsSwitchesLive`.
