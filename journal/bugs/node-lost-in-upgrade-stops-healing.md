# One dead node holds up an upgrade, the healing and its own removal

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** A new chassis controller died before the last step of an upgrade from 0.5.0. Its shards stayed single, and `tern node remove` was refused.

**Cause.** The feature level waited for every node, and the map for the level.

**Fix.** The level does not wait for a lower node that has not answered for 30 s, if each layer has a node of the new release. An older one could not work in that tier. It still waits for every input controller.

**Test.** `LevelRolloutTest.aLostNodeOfANewTierIsNotAwaitedButAMemberOrAWholeLayerIs`.
