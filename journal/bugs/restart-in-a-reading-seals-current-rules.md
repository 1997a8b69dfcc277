# A switch that stopped while its agent read its tables left the guests dark

Status: fixed

**Found by** CI, in which `UpkeepTest.savedRulesForwardAfterARestartWithNoController` failed once.

**How it showed.** After the steps of `ovs-ctl restart`, with no controller, current rules passed nothing.

**Cause.** The agent [trusts saved rules](unwitnessed-restart-undoes-revocation.md) only if it knew the last version. It reads that along with its own tables whenever another has edited those, and took any unfinished reading for a doubt.
Whether CI met just this order is not known, since its logs are gone. A second guess, that the saved rules lacked the feeder's, was wrong: with that order forced, the guests went on.

**Fix.** Only an edit of the version's own table raises a doubt, until a reading has shown it.

**Test.** `UpkeepTest.savedRulesForwardThoughTheSwitchStoppedWhileTheAgentReadItsTables`, which fails without the fix, and `savedRulesThatLackAFeederForwardToo`.
