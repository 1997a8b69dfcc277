# A device that returned from another namespace read as up, and carried nothing

Status: fixed

**Found by** the tester of clients.

**How it showed.** Pings failed for 20 s on the user-space datapath.

**Cause.** It kept its index, so the agent saw no need to have it opened again.

**Fix.** That of [a reboot while the agent is away](reboot-while-agent-restarts-stays-dark.md).

**Test.** `AgentMemoryTest.aDeviceThatReturnsFromAnotherNamespaceWorksAgain`, which failed without the fix.
