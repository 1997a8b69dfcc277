# A revocation was `installed` while a switch that its tenant had left still held the rule

Status: fixed

**Found by** the tester of clients.

**How it showed.** A tenant's last port was moved off a paused switch. Removing a rule, and then deleting the tenant, both answered `installed: true`, though that switch still had all the old rules.

**Cause.** A change waited only for the switches that carried its tenant just before or after it. Only writes that changed nothing also waited for those that it had left earlier.

**Fix.** A change that takes access away waits for those too, in answers, retries, groups and events. The history of groups marks such a change at every level. A kept answer outlives the history, so from level 8 it has the mark too.
Making every change wait was not chosen: after a dead host is evacuated, its tenants could not start a guest with `wait=installed`.

**Cost.** After such an evacuation, revocations and moves of those tenants are not `installed` until the switch returns or is forgotten. `wait=reachable` does not wait. Kept answers have one more type, and each change is tested once more as it is applied.

**Test.** `DutiesTest.onlyAChangeThatTakesAccessAwayWaitsForASwitchThatItsTenantHasLeft`, which fails without the fix.
