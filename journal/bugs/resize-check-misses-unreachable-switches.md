# A resize's check passed though the new tier reached no switch

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** With as many chassis shards in the new tier as in the old, the status listed nothing. Stopping the old tier then stopped all installs.

**Cause.** Tiers were told apart by their shard count alone. So the old replicas passed for twins of the new, and a switch that a twin reaches is not listed.

**Fix.** A chassis controller's hello carries a hash of its tier's names, and only a replica of the same tier can excuse a switch. Confirmations are still combined across such tiers, as they are facts; splitting them would stop `installed` while one node's file differs from the others'. A new tier that could not reach the input layer passed the check too, so a chassis controller is now not ready until an input controller has answered it once.

**Test.** `InstallsTest.aSwitchThatOneTierCannotReachIsListedThoughTheOtherHasAsManyShards` and `WhoseWordCountsTest.aNewTierIsNotReadyUntilItHasBeenAbleToReport`, which failed without the fix.

**Cost.** Four more bytes in the hello, which older releases ignore. A chassis controller that starts while every input controller is down works, but is not ready.
