# A switch that was away during an upgrade from 0.7.0 got no more changes

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** One switch hung through a quiet upgrade that followed the manual. When it returned it stayed "being taken over", and disabling its port was not installed in 30 s.

**Cause.** The last step restarts the input controllers, and all [forgot the finished rollout](restarted-member-knows-no-rollout.md). The leader then logged an order that the chassis nodes took for older than theirs. No member repeated theirs, so it never let them take a switch again.

**Fix.** No member forgets the order, and the leader logs it when the level rises.

**Test.** `RolloutSimulationTest`, by "Each switch ends with a controller that serves it".
