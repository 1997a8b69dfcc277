# After a region lost power, almost nothing was saved for 28 s

Status: fixed

**Found by** the runs of [the region](../region.md).

**How it showed.** All controllers were ready again, and the `installs` thread of the input controllers was full. Earlier runs had done better.

**Cause.** While a shard is away, each open wait is asked several times a second whether only that shard holds it up. The answer began by listing every switch that does, and after a restart all of them lag.
The reports that would have ended this came in by the same thread.
One input controller's part was simulated with 15,000 switches, 15,000 waits, and 21 of 144 shards away. Each second then took 3.2 to 4.3 s of that thread.
This needs some shards to be loaded while others are not. Chassis controllers came up within 1.3 s of each other in the earlier run and 3.5 s in this one, after the limit on snapshots (`47d7ef88`). The real thread was not profiled.

**Fix.** The look stops at the first switch that holds the wait up. The same second takes 0.06 s. In four later losses of the region, the stall did not come again. Real input controllers with its reports and 9,000 waits [went on saving](../way-back.md#the-regions-reports), with the fix and without.

**Test.** `InstallsTest.whileAShardIsAwayAWaitLooksNoFurtherThanTheFirstSwitchThatHoldsItUp`, which fails without the fix.
