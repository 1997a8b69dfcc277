# A guest that rebooted while the agent was away stayed dark

Status: fixed

**Found by** the tester of packets.

**How it showed.** On the user-space datapath it reached nobody 40 s later, and read as up.

**Cause.** The agent had the switch open a device again only if it had itself seen the index change.

**Fix.** Whenever it first sees a device up, it asks the kernel whether any packet socket is bound to it. A file of indexes was the other choice, but
would miss a guest that no agent had seen. A capture that runs on the new device at that moment still hides the need.

**Test.** `AgentMemoryTest.aGuestThatRebootsWhileTheAgentIsAwayWorksAgain`, which failed without the fix.
