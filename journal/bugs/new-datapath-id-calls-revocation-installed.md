# A revocation was called installed when its switch got a new datapath id

Status: fixed

**Found by** the tester of the layers.

**How it showed** A disabled port's change waited for a paused bridge. After a patch of `datapath_id` it read as installed, while the bridge
kept the old rules.

**Cause** Earlier changes waited for a new switch only if it had the same datapath id.

**Fix** From feature level 6 they also wait for one that has a deleted switch's name or address, until that has confirmed its first group.

The first version moved what waited for the deleted switch on to the new one. The simulation showed that to be wrong when the two are
different machines, so such changes now wait for both.

**Test** `DeletedSwitchesTest.earlierChangesWaitForABridgeUnderItsNewDatapathId`. It fails without the fix.
