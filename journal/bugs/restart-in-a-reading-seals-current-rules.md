# A restart at an unlucky moment left the guests dark, though the saved rules were current

Status: fixed

**Found by** CI, in which `UpkeepTest.savedRulesForwardAfterARestartWithNoController` failed once.

**How it showed.** After the steps of `ovs-ctl restart`, with no controller, current rules passed nothing.

**Cause.** The agent [trusts saved rules](unwitnessed-restart-undoes-revocation.md) only if it knew the last version. It lost that knowledge needlessly in two ways.

1. It dials again 20 ms after it has lost the switch. A switch that is ending can still have its socket, and the reset of that connection counted as a run of the switch that nobody had read. The logs of a second failure showed just this, after the other way had been mended.
2. It reads the version along with its own tables whenever another has edited those, and took any unfinished reading for a doubt.

The guess that the saved rules lacked the feeder's was wrong: with that order forced, the guests went on. So was the guess that the test had to wait for the agent.

**Fix.** A connection on which the switch said nothing counts for nothing. Only an edit of the version's own table raises a doubt, until a reading has shown it.

**Test.** `UpkeepTest.savedRulesForwardThoughTheAgentDialedTheSwitchAsItEnded` and `savedRulesForwardThoughTheSwitchStoppedWhileTheAgentReadItsTables`, which fail without the fix, and `savedRulesThatLackAFeederForwardToo`.
