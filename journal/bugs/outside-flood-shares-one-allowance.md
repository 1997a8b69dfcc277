# A flood from outside costs every tenant of that gateway new flows

Status: fixed

**Found by** reading [the limits](../limits.md).

**How it showed.** After a flood to one MAC, the filter of cache misses admitted nothing more from that interface.

**Cause.** To that filter, all that comes through one uplink was one sender. So were networks whose keys agree in their low 11 bits.

**Fix.** A sender's allowance is shared among the MACs that it sends to, as the queue is among senders. Each outside address has a MAC of its own.
To count each outside address as a sender would have let a scan of the pool take the whole queue, and the guests' share with it. A flood to hundreds of addresses still uses up the uplink's half.
The first build failed on the kernel. The room that is offered shrinks while a backlog stands, so the flood's account soon exceeded it and shut the whole sender out. Accounts now shrink with it.

**Cost.** A burst to one MAC gets a third of the queue, where it got half. Two destinations share an account with a chance of 1 in 4,096.

**Test.** `MissQueueTest.aFloodToOneOutsideAddressLeavesRoomForTheUplinksOthers` and `networksWhoseKeysEndAlikeDoNotShutEachOtherOut`. On the kernel, `NoisyNeighbourTest.onTheKernelAFloodToOneMacStopsNoNewFlowOfItsInterfaceToAnother`.
