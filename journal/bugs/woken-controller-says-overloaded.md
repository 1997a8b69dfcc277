# An input controller that woke from a pause answered 429

Status: fixed

**Found by** the benchmark's pauses at twice the load.

**How it showed.** Each run drew 35 to 268 429s, though the cluster had room. A client that had stayed with the paused controller was told to wait, where it should have gone to another.

**Cause.** A change that is read over 2 s late is refused, since it could no longer be installed in time. Lateness was taken for overload, whatever its cause. So it was for changes that were queued when the pause began.

**Fix.** A controller notices when it has stood still for over 0.7 s (`Standstills`). A request that met the standstill, or came in the second after it, gets a 503 in place of any 429. The metric of refusals still counts it.

**Test.** `PausedMemberTest.aChangeThatLayThereIsSentElsewhereAndNotToldOfAnOverload`, which got 429 without the fix. A paused follower did not show it, since it knows that it is not ready.
