# A port that joined a shared address got all of the owner's packets

Status: fixed

**Found by** the tester of clients.

**How it showed.** It got 10 of 10 datagrams, beside the port that had announced the address.

**Cause.** Who has an address was told once, by the guest's gratuitous ARP. An agent that missed that never learned it, and nothing ended what an
agent had learned.

**Fix.** An announcement makes a stamped claim, and the latest that was heard wins. Each second the owner's agent sends a check to its port's slot,
and the agent that finds the port there repeats the claim to all slots. A port stands by only until 5 s after the last claim that it heard. No rule of
the controllers changed, and an agent of 0.4.0 takes a claim for an announcement.

**Test.** `AgentMemoryTest.aSharedAddressStaysWithItsOwnerAsPortsJoinAndAgentsAndSwitchesRestart`, which failed without the fix.

**Cost.** Two small frames a second for each address that has an owner. A port that joins, or that stands by and migrates, gets copies for up to a
second. If the owner's agent is silent for 5 s, or is still of 0.4.0, the others get copies until it speaks. Holding them back longer would need the
agent to tell a silent owner from a deleted one, which the slot's rule does not show.
