# After a restart of Open vSwitch, a second interface took a running guest's port

Status: fixed

**Found by** the tester of packets.

**How it showed.** The first interface reached nobody, and the port read as up.

**Cause.** Only the switch's tables said which had come first. Without them the agent went by name.

**Fix.** The agent remembers which row last held each label, also in a file for the next agent.

**Test.** `AgentMemoryTest.ofTwoInterfacesWithOneLabelTheFirstStaysThroughARestartOfSwitchAndAgent`, which failed without the fix.

**Cost.** One small file is written after a plugging.
