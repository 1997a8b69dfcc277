# A rebooted guest stayed dark if tcpdump watched its tap

Status: fixed

**Found by** the tester of clients, on the user-space datapath.

**How it showed.** The tap was made anew while the agent was away. The port read as up, and the guest reached nobody.

**Cause.** The agent took any packet socket on the device for the switch's.

**Fix.** It counts only those that `ovs-vswitchd` has open. If the switch runs in a container whose processes the agent cannot see, any still counts.

**Test.** `AgentMemoryTest.aGuestThatRebootsWhileTheAgentIsAwayWorksAgain`, whose watched case fails without the fix.
