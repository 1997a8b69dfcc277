# A shared address that moved while the agent was away stayed dark

Status: fixed

**Found by** the tester of the fixes for packets, in the first form of [the claims](late-sharer-gets-owners-packets.md).

**How it showed.** Both ports were on one hypervisor. The one that had announced last got nothing for 40 s.

**Cause.** The next agent adopted the old claim, and repeated it for ever.

**Fix.** A claim counts its agent's absences. A port whose own agent was away stands by only if the owner's was not away meanwhile.

**Test.** `AgentMemoryTest.aSharedAddressReachesAPortThatTookItOverWhileNoAgentListened`, and
`SharersTest.aPortStandsByAfterAbsencesInTurnButNotAfterOneInWhichNobodyCouldHaveHeardIt`, which failed without the fix.

**Cost.** Both ports then get the packets, until [the guests have been asked](rejoined-port-never-stands-by.md).
