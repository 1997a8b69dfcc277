# After an agent restarted, a standby port also got a shared address's packets

Status: fixed

**Found by** the authors, who listed it as a limit.

**How it showed.** It lasted until the next announcement, which keepalived by default never sends.

**Cause.** A new agent deleted what the last had learned, since it could not know what it had missed.

**Fix.** It adopts those rules, which now hold the claim's stamp, and the repeated claim corrects them. See [the
claims](late-sharer-gets-owners-packets.md).

**Test.** `AgentMemoryTest.aSharedAddressStaysWithItsOwnerAsPortsJoinAndAgentsAndSwitchesRestart`, which failed without the fix.
