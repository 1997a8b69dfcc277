# Old disks ignore the receipts of a node that was added since

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** Three machines went back to copies of their disks. A logical controller that was added after the copies ran on, with its receipts. The cluster served the old state: a saved tenant was a 404, and a revoked token wrote.

**Cause.** A member asked only the nodes of its own map and cluster file, and both were as old as the disk.

**Fix.** A node gives its address when it calls for the map, and the member hears every caller. A member that has just started ends no hearing until nodes have had 1.5 s to call, since a dial to a machine that is down takes a second. A removed node that calls counts too: its name may have been added again in the history that the disk lacks.

**Cost.** A restarted member leads no sooner than 1.5 s after it opened its ports. It loads its log meanwhile. A node of 0.6.0 gives no address.

**Test.** `WitnessedTest.aWitnessThatNeitherLogNorFileNamesCountsOnceItCalls` and `PlacerTest.aNodeThatNeitherMapNorFileNamesSaysWhereItIsWhileTheDeskAwaitsCallers`.
