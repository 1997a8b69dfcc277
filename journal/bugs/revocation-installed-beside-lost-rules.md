# After a restore, a port's deletion was called installed while a switch still held its rules

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The port had been bound after the backup. Its deletion was `installed: true` before that switch was adopted, and the same after a recovery with the switch away.

**Cause.** A switch that had not been read counted as lacking only the tenants that the kept state had there. The lost history may have put any there.

**Fix.** Until a switch has confirmed a group of the new history, it holds up every tenant's changes that cut traffic off, and writes that may repeat one. A first fix held up all changes, which made it impossible to adopt some switches and work on those; `RestoreTest` showed that. `RestoredNumbersTest` now deletes the five switches of its backup that it never starts.

**Test.** `InstallsTest.aSwitchThatHasConfirmedNothingOfANewHistoryMayHoldAnyTenant`, which failed without the fix.

**Cost.** After a restore or recovery, no revocation reads as installed until every switch is adopted and back, or deleted. Changes reach the other switches as before.
