# Shards stay single when one zone has one node left

Status: fixed

**Found by** the tester of reach and shard moves.

**How it showed.** Three of one zone's four chassis nodes died. After 100 s, 12 of 48 shards had one replica, though four nodes had room.

**Cause.** A place waited for the furthest zone, even if its last node was full.

**Fix.** A full node is not waited for. Two replicas in one zone are better than one.

**Test.** `PlannerTest.twinsShareAZoneIfTheOtherZonesLastNodeIsFull`.
