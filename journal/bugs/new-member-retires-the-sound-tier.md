# A new input controller retired the tier that a rollout had gone back to

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** After going back, a member was replaced, and got the cluster file that lists the new tier. The old logical controllers could not reach it. Once it led, it mapped the new tier, and all switches got the bad rules.

**Cause.** `Placer` took a node that had never called this process for gone, whatever the other members heard.

**Fix.** A node that any member hears runs. A member that has just opened its ports retires nothing. And a tier is mapped only if its rules are the oldest that switches are to have.

**Test.** `PlacerTest.aLeaderThatTheFirstTierHasNeverCalledDoesNotRetireIt` and the one after it.
