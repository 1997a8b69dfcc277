# The last live node gives its shards to a dead one

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** One of two chassis controllers was long dead. The other was marked as draining, and lost its shards at its next restart. Nothing was installed.

**Cause.** A lost node counted as an heir, and a silent draining node's place was emptied whatever its twin did.

**Fix.** The drain of a node that runs gets a 409 if all others are lost. A silent draining node keeps its place if its twin has been silent for longer.

**Test.** `NodeEditsTest.theLastNodeThatRunsIsNotDrainedButALostOneIs` and `PlannerTest.aDrainLeavesNoShardToAStalledOrDeadTwinAlone`.
