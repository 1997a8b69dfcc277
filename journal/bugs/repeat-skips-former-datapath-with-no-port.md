# A repeated change of `datapath_id` says installed before a former machine with no port has been emptied

Status: open

**Found by** a tester of the fixes, as a way round [the fix for a repeated write](repeated-switch-write-says-installed.md).

**How it showed** The former machine was paused. The first write's group waited for it, and the repeat did not. It held no tenant's rules, so no packet is affected.

**Cause** A repeat finds the former datapath through the tenants that it carried.

**Fix** None that stood. Naming the former datapath among the switches that the repeat wrote mended this. But an answer's switches must reach its group, which an
emptied datapath never does, and `PipelineSimulationTest` failed. A fix needs another list in each kept answer.

**Test** `DutiesTest.aRepeatedWriteOfADatapathIdWaitsForAFormerMachineWithNoPort`, which is expected to fail.
