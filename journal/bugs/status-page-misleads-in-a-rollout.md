# The status page was green after a failed upgrade, and amber in a sound one

Status: fixed

**Found by** a tester of the status page.

**How it showed.** After a new tier had died and the rollout had gone back, the page said that all was well. In a sound wave it called every switch lagging. It never listed the new tier's nodes. A paused switch of the wave was counted as not having the new rules, and as lagging since the wave began.
Outside rollouts, the time at which a switch went away moved to its first missed change, a leader that had just lost its majority was not said to refuse changes, lists were cut off at 320 pixels, and a wrong token at a starting controller was blamed on the leader.

**Cause.** The status had no field that told a switch which waits for its wave from one in trouble, and listed only the map's nodes.

**Fix.** The status has `rollout_state`, `saving` and each switch's `rollout_rules`. It lists the nodes of a release that has switches, and keeps telling of a rollout that stopped by itself. A member that has restarted since such a node died does not list that node.

**Test.** `RolloutStatusTest`, and three cases of `StatusPageTruthTest`. The words for a wrong token, and the paused switch's count and lag, have no test.
