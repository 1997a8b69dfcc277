# While one chassis shard had no controller, every tenant's wait ran to its timeout

Status: fixed

**Found by** a tester of the core.

**How it showed.** A tenant whose only switch was on a healthy shard had its rule there after 0.1 s. Its wait ended after the whole 15 s, with `installed: true`. Its event said `installed: false`, and no second one came.

**Cause.** A wait needs every shard's word, since only a shard knows which of its switches a change concerns. The log knows too, but was asked only when the time had run out.

**Fix.** The log is asked as soon as only shards that are [away](absent-shard-fills-heap.md) hold a change up. The same goes for events, retries and the ends of migrations.

The first fix asked only once, so a wait that had met a stall of its own shard still ran out. A second tester found that. It is now asked whenever those shards change.

**Test.** `AbsentShardTest`, `InstallsTest.aWaitIsToldWhenOnlyAShardThatIsAwayHoldsItUp` and the case after it.

**Cost.** A shard counts as away after 3 s, and such a wait is then looked at every 50 ms or more.
