# A repeated write said installed while its switch was not heard of, or had been registered again

Status: fixed

**Found by** the tester of the core, as two ways round [an earlier fix](rerun-says-installed.md).

**How it showed.** A tenant's last port was taken off a switch, and the wait ran out. The same write again was installed at once, if the chassis controllers were down, or the switch had been deleted and put again.

**Cause.** Only the chassis controllers' reports knew that a repeat reaches back before its own group. The log's lists of switches that a tenant has left, and of heirs, did not.

**Fix.** Both now do. While a shard is not heard, its heirs are pending too; a switch's deletion had read as installed once it was put again.

**Test.** `DutiesTest.aRepeatWaitsForTheSwitchThatItsTenantLeftThoughNoChassisControllerIsHeard`, `aDeletionWaitsForTheSwitchsHeirThoughNoChassisControllerIsHeard` and `InstallsTest.aWriteThatChangesNothingWaitsForTheHeirOfSuchASwitch`.
