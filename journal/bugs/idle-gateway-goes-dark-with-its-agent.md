# A gateway that had sent nothing yet went dark when its agent stopped

Status: fixed

**Found by** following a tester's lead: a gateway whose agent was killed right after its set-up stayed dark.

**How it showed.** Running guests had no way out, and nothing failed over. On 0.4.0, 0 of 10 pings got out; with the fix, 10.

**Cause.** Only the agent learns a next hop's MAC, and it did so when the first packet needed it. It also forgot each one after an hour.

**Fix.** The rule of an outside address names the physical router in its cookie, and the agent asks for that at once, and again whenever it is not known.
Failing over from every gateway with no agent was rejected: it would break open connections that are doing well.

**Test.** `AgentMemoryTest.aGatewayThatHasSentNothingYetServesWithoutItsAgent`.

**Cost.** An idle gateway sends one ARP request every 2 s on each uplink that it has addresses on.

**Limit.** While the agent is away, new outside addresses on an unused uplink wait for it, and so do other hosts of the external network that were not known yet.
