# A chassis shard whose only logical controller is cut off gets every tenant refused

Status: fixed

**Found by** the tester of [the fix for one cut](cut-off-shard-gets-all-refused.md). By its code, 0.4.0 has it too.

**How it showed** One logical controller was cut from the input layer, and both controllers of a chassis shard from its twin. After 122 changes, tenants on healthy shards got only 429s. The status called the chassis controllers `ready`, and said `installing: true`.

**Cause** `ChassisNode.unheardStream` counts links, and not senders that advance.

**Fix** A node also counts as cut off, and is `stalled`, if it misses a replica of some logical shard, and has had no group for 2 s while one of its twins was ahead.
The twin proves that the logical layer is neither idle nor slow as a whole. A node that gets its groups slowly, or has no room for them, still holds admission back.
At first a node could not tell if all its twins were cut off in the same way, which in a layer of over seven nodes need not be all. So an input controller now tells a node that is a second behind how far the others of its tier have come.

**Test** `CutOffShardTest.soTheyAreIfItStillHearsALogicalControllerThatIsCutOffItself`, which failed before, and four cases in `OverloadSignalTest`.
