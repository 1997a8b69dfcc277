# After a recovery the map lacks the nodes that run

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The chassis controllers were replaced one by one, and the cluster then went on from an older disk. Its map named only removed nodes, and nothing was installed.

**Cause.** The cluster file seeded the map only if it shared no node with it.

**Fix.** The leader adds each node that its cluster file lists, that calls, and that the map neither has nor has removed. I considered taking in any node that says it once was in a map. A retired tier's node would say so too.

**Test.** `PlacerTest.anOldDisksMapTakesInTheFilesNodesThatRun`.
