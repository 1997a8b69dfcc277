# The only port that listed an address got none of its packets

Status: fixed

**Found by** the tester of clients.

**How it showed.** The port that had announced the address was deleted, and the other got 0 of 10 for as long as was watched.

**Cause.** Only its own announcement ended a port's standing by.

**Fix.** It ends 5 s after the last claim, and a claim ends with its port. See [the claims](late-sharer-gets-owners-packets.md).

**Test.** `SharersTest.nobodyStandsByForAClaimThatHasEnded`, and the end of
`AgentMemoryTest.aSharedAddressStaysWithItsOwnerAsPortsJoinAndAgentsAndSwitchesRestart`, which failed without the fix.
