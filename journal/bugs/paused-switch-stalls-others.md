# One paused switch got every other tenant refused for 7 s

Status: fixed

**Found by** the tester of overload.

**How it showed.** With six switches in six shards, one was paused and its tenant made a change. All other tenants got 429s until its connection was closed.

**Cause.** Overload was judged by the median switch of each shard, and here that was the paused one.

**Fix.** The median is taken over all of a node's switches, and one switch never sets it. Leaving out silent switches was rejected, since most switches falling silent is a sign of overload.

**Test.** `OverloadSignalTest.aPausedSwitchThatIsAloneInItsShardDoesNotHoldItBack`, which failed without the fix.
