# A hundred migrations that waited for a dead switch kept all others from ending for a minute

Status: fixed

**Found by** a tester, by reading the code.

**How it showed.** `migrated_from` stayed set on a port whose migration every switch had confirmed.

**Cause.** Each review took the same first hundred ports.

**Fix.** Reviews go round. A refusal of the clearing change, or of a gateway's failover, is now logged, and that task rests for two seconds.

**Test.** `DutiesTest.migrationsThatWaitForADeadSwitchKeepNoOtherFromEnding`, which failed without the fix, and `aRefusalOfTernsOwnChangeIsLoggedAndNotRepeatedAtOnce`.
