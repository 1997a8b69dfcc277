# A tenant's older changes read as not installed while it had a port on a table that was wrong before it came

Status: fixed

**Found by** the tester of the core's fixes.

**How it showed.** A switch was found empty, and died. A tenant that had never used it bound a port there. Its older changes, which only other switches held, then read as not installed until the port left.

**Cause.** A report of a wrong table listed the tenants that it carries now, and not since when.
So an input controller that started after such a visit could not tell it from a loss, and held those changes until the switch was back or forgotten.

**Fix.** The report now has an `Arrival` for each tenant whose coming the switch has not confirmed. That tenant's earlier changes read as if it had not come. Nothing is freed for one that an old table may still have, or whose earlier leaving is unconfirmed.
The first version [took a returning tenant for a newcomer](returning-tenant-reads-installed.md).
The first idea was that an input controller could pass over the tenants that its first report did not list. But if it had missed a repair and a second loss, it would call lost changes installed.

**Cost.** A list at the end of the report's frame, which older releases ignore, and one map entry at a replica for each tenant that comes to a switch.

**Limit.** A replica knows only the comings since it loaded, and forgets one once 64 tenants have left after it. If it finds the table wrong, it counts the others among those that lost rules, as before.

**Test.** `WrongSwitchTest.butNothingOfATenantThatCameLater`, `InstallsTest.norAreAnotherTenantsOlderChangesUninstalledByItsComing` and `aMemberThatStartsAfterAVisitTellsItFromALoss` fail without the fix. `WrongSwitchTest.aTenantThatAnOldTableHadIsNoNewcomer` guards against freeing too much.
