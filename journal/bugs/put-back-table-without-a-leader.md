# With no leader for 5 s after a chassis controller's start, a table that was put back by hand can get an older group than it had held

Status: open

**Found by** the author of [the fix](put-back-table-gets-a-replayed-group.md) that leaves it. It has not been played.

**Cause.** Only the leader knows the commit point. A node that waited for it for good would repair no edit while the input layer is down. So it goes on after 5 s, from what the logical layer has.
That is always newer than the table that was put back, and the switch is current as soon as the layers above are.

The other side of that choice: once a node knows the commit point, it repairs nothing until it has reached it, however long a logical shard is away.

**Test.** None. `InstallTest.withoutALeaderANodeThatHasJustLoadedStillRepairs` shows the repair.
