# Revoked traffic passed again after an `ovs-ctl restart` that no agent saw

Status: fixed

**How it showed.** The agent was down while the rules were saved, a revocation was installed, and the switch restarted. The next agent opened the latch, and revoked datagrams passed until a controller reconnected.
An agent that was only paused did the same, since it had not read the last version.

**Cause.** An agent took saved rules for the newest unless it knew of newer ones. Two such restarts, one with a revocation after the saving and one without, leave the same rules, database and notes on the host. Only a controller can tell them apart.

**Fix.** An agent trusts saved rules only if it has itself read the last version before the switch went away. Otherwise it adds a rule to table 0 that drops everything.
A controller takes that for a stray rule, and removes it in the bundle that brings the table up to date. So it needs no new message, works with the controllers of 0.5.0, and outlasts the agent.
A new agent on a switch that has not restarted finds the latch open, and adds nothing.

The version is now read on the map's own connection. That removed a thread, and a race between the two.

| Not chosen | Why |
| --- | --- |
| Waiting for 3 s | The leak returns whenever the controllers are away for longer |
| Waiting until a controller writes | One that finds the table right writes nothing |

**Cost.** With no agent at the restart and no controller after it, guests stay dark, as after a crash of the switch. A test demanded the opposite, and now starts the controllers first.
The controller logs the rule as an edit by hand. A replica that lacked the revocation [could remove the rule at first](stale-replica-reopens-saved-rules.md).

**Test.** `SavedRulesTest.aRevocationThatNoAgentSawIsNotUndone` and `aRevocationThatAPausedAgentHadNotReadIsNotUndone`, which fail without the fix.
