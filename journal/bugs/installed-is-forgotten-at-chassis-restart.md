# After a restart of the chassis controllers, an installed change read as not installed

Status: fixed

**How it showed** One switch was paused, a tenant's change was installed elsewhere, and the tenant then got a port on the paused switch. After a restart of both chassis controllers the first group read `installed: false`, and the switch's `since` was gone.
While those controllers were dead, a sound switch was said to lack "at least" hundreds of changes that it had confirmed.

**Cause** An input controller kept only the group that all switches had confirmed, which one dead switch holds back. The rest went with each replica's link.

**Fix** It [keeps each replica's last word](../away-switches.md). What waits for a switch that nobody speaks for is marked `unknown`.
That left out members that had not heard those replicas, or had crashed with them. So a change is now [logged as installed](../installed-in-the-log.md) before anybody is told.

**Test** `AwaySwitchesTest`, `AwaySwitchTest`, `RandomReportsTest`, and `DutiesTest.whatOneMemberCalledInstalledIsSoAtThoseThatNeverHeardTheSwitches`.
