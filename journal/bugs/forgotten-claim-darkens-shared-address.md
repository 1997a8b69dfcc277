# A port that held a shared address with no claim on record went dark

Status: fixed

**Found by** the tester of the fixes for packets, in two forms.

**How it showed.** A port that had announced the address while its agent was away got nothing after its next migration. A keepalived master got
nothing after its switch and its agent had restarted together, if its backup had taken over meanwhile.

**Cause.** An agent that knows nothing of a port lets it stand by for any claim. In the first case the port had no claim to follow it. In the second its
claim had been only in the agent's memory and the switch's table.

**Fix.** A new agent makes the claim for an announcement that [the switch has counted](standby-forgotten-at-agents-restart.md). Claims are also kept in a file.

**Test.** `AgentMemoryTest.aPortThatTookAnAddressWhileNoAgentListenedKeepsItWhereItMigratesTo` and
`anOwnerKeepsItsPacketsThroughARestartOfSwitchAndAgentInWhichItsBackupTookOver`, which fail without the fix.
