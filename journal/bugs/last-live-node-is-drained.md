# The last live node gives its shards to a dead one

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** One of two chassis controllers was long dead. The other was marked as draining, and lost its shards at its next restart. Nothing was installed.

**Cause.** A lost node counted as an heir, and a silent draining node's place was emptied whatever its twin did.

**Fix.** The drain of a node that is not lost gets a 409 unless another is heard. At first only a node that was lost did not count. A second tester then showed the same 5 s after the twin's death, and for a minute after the input controllers had restarted. The next form went by a second's silence, and its tester found two holes: a node that had never called, and a drain during a restart beside a dead twin. A silent draining node keeps its place if its twin has been silent for longer.

**Test.** `NodeEditsTest.theLastNodeThatRunsIsNotDrainedButALostOneIs` and `PlannerTest.aDrainLeavesNoShardToAStalledOrDeadTwinAlone`.
