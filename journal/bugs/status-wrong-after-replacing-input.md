# After an input controller was replaced, the status advised starting the removed one

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed** The new member was `unlisted` and unhealthy, alive or dead, until the others restarted.

**Cause** The status probed the input controllers of the file that its process had started with.

**Fix** It also probes the voters at the addresses that they gave, calls a voter that is not in touch unreachable, and leaves out one that neither votes nor answers.

**Test** `RecoveryTest.aLostMachineIsReplacedAndThreeGrowToFiveUnderLoad`, which failed without the fix.
