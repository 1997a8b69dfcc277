# Tenants were moved back to a gateway that had no agent

Status: fixed

**Found by** the tester of packets.

**How it showed.** Open vSwitch restarted while the agent was away. Ten seconds later the tenants returned to it, and had no way out, as nothing had mapped its uplink.

**Cause.** Any switch that a chassis controller reached counted as sound.

**Fix.** `GatewayHealth` lets a gateway return only with its agent and a working tunnel. One that serves goes on without its agent, unless it was lost or emptied in the ten seconds before, which covers a restart too quick for a failover.

**Test.** `GatewayHealthTest.aGatewayDoesNotReturnWithoutItsAgent` and `aGatewayServesWithoutItsAgentUntilItMayHaveRestarted`, which fail under the former rule.
