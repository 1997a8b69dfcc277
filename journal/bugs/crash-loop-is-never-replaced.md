# A node that crashes in a loop keeps its shards

Status: fixed

**Found by** the tester of reach and shard moves.

**How it showed.** A node was started every 10 s, and died once it was heard. After 120 s its shards still had one replica.

**Cause.** Any beat ended its silence.

**Fix.** A node that is gone is lost if it has not stayed for 10 s on end in the last 40 s.

**Test.** `PlacerTest.aNodeThatCrashesInALoopIsReplaced`.
