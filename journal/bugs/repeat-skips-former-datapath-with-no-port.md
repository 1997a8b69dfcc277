# A repeated change of `datapath_id` said installed before a former machine with no port had been emptied

Status: fixed

**Found by** a tester of the fixes, as a way round [the fix for a repeated write](repeated-switch-write-says-installed.md).

**How it showed** The former machine was paused. The first write's group waited for it, and the repeat did not. It held no tenant's rules, so no packet was affected.

**Cause** A repeat found the former datapath through the tenants that it carried.

**Fix** `SwitchMoves` also remembers the datapaths that a switch has left. An unchanged write names them among its switches, under the keys that they have by then, deleted or registered again.

Much the same was once undone, because `PipelineSimulationTest` wanted each switch of an answer to reach the answer's group, which an emptied datapath never does.
That held only while no answer named a switch that an earlier group had deleted. The simulation now wants such a one to have reached the group that emptied it, and all others as before.

**Test** `DutiesTest.aRepeatedWriteOfADatapathIdWaitsForAFormerMachineWithNoPort` and `DeletedSwitchesTest.aRepeatReachesAFormerDatapathUnderItsNewName`. Both fail without the fix.

**Cost** A section in the snapshot.
