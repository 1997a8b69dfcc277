# A shared address does not always follow a guest that took it and migrated while its agent was down

Status: open

**Found by** a full run of the tests. The same test had passed in the run before, and after the agent's last change.

**How it showed.** One guest announced the address, and its agent was killed at once. A second guest on that switch then took the address, announced it and migrated.
For a minute after the agent's return, it was not the only one to get the packets. The test does not say whether both got them, or only the first.

**Cause.** Not known. An agent that dies within moments of an announcement is also in [another open case](unheard-announcement-is-not-followed.md), so the two may be one bug.
Nor is it known whether [counting announcements](owner-keeps-address-its-agent-missed.md) brought it in.

**Fix.** None was tried.

**Test.** `AgentMemoryTest.aHolderThatNoAgentHeardOrTalliedKeepsTheAddressWhereItMigratesTo`, which is expected to fail sometimes.
