# Keys could be freed while a switch of an absent shard still had their rules

Status: fixed

**Found by** `HealingSimulationTest`, in one of 480 seeds. No release had it.

**How it showed.** An input controller called a group settled, with no switch lagging, while a deleted switch still held its rules. The keys in those rules could have gone to another tenant.

**Cause.** Every switch of a shard that is away counts as lagging. The reports were read first, and the shard's switches were listed afterwards, from a newer state.
In between, the switch was registered again. Its old key was gone, and its new one was in another shard.

**Fix.** While a shard is away, each switch that was registered again after the settled group lags too.

**Test.** `FoldedReleasesTest.aSwitchThatLeftAnAbsentShardAfterTheReportsWereReadStillLags`.
