# After an agent restarts, a standby port may also get a shared address's packets

Status: open

**Found by** the authors, who listed it as a limit.

**How it showed.** It lasts until the next announcement, which keepalived by default never sends.

**Cause.** A new agent deleted what the last had learned, since it could not know what it had missed.

**Fix.** Only for agents that are away in turn: a new one adopts those rules, and the repeated claim corrects them. See [the
claims](late-sharer-gets-owners-packets.md). It stays open where the owner's agent and the port's were away together, as when they are one. Believing
the old claim there was tried, and [left a new holder dark](failover-while-agent-is-down-stays-dark.md). Only the guests know, and no rule passes
their answer to an ARP request on to the agent.

**Test.** `AgentMemoryTest.aSharedAddressStaysWithItsOwnerAsPortsJoinAndAgentsAndSwitchesRestart` has the closed case.
`aPortStandsByThroughARestartOfTheAgentThatItSharesWithTheOwner` is expected to fail.
