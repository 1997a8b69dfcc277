# After a restore, a port's deletion was called installed while a switch still held its rules

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The port had been bound after the backup. Its deletion was `installed: true` before that switch was adopted, and the same after a recovery with the switch away.

**Cause.** A switch that had not been read counted as lacking only the tenants that the kept state had there. The lost history may have put any there.

**Fix.** Until a switch has confirmed a group of the new history, it holds up every tenant's changes that cut traffic off, and writes that may repeat one. A first fix held up all changes, which made it impossible to adopt some switches and work on those; `RestoreTest` showed that. `RestoredNumbersTest` now deletes the five switches of its backup that it never starts.

The tester of the core found two ways round. Which changes cut traffic off was known only for the groups that a process had applied, so a retry at a restarted member read as installed. A group that is forgotten or came in a snapshot now counts as such a change, and as a repeat unless the recent groups say otherwise. And the list of revocations lacked address pairs, floating IPs, ways out and moves. Now any change to a port's addresses or place counts, and any to a network, subnet, router or floating IP. A tester of that fix narrowed a rule that only the lost history had, which against the kept state only adds. So the first write since the restore to any of a tenant's resources counts too, as does making a disabled port.

**Test.** `InstallsTest.aSwitchThatHasConfirmedNothingOfANewHistoryMayHoldAnyTenant`, `aChangeFromBeforeASnapshotMayBeARevocation` and `aChangeFromBeforeTheRecentGroupsMayBeARepeat`, and `HistoryOpeningTest.whatMayCutTrafficOffIsMarkedInANewHistory`. They fail without their fixes.

**Cost.** After a restore or recovery, no revocation reads as installed until every switch is adopted and back, or deleted. Changes reach the other switches as before.
