# A failover took ten seconds in a rolling restart of the gateways

Status: fixed

**Found by** the tester of packets.

**How it showed.** The second gateway died just after the first had returned, and its tenants had no way out for 10 s.

**Cause.** The first was still waiting out its ten seconds, so none seemed to be left.

**Fix.** That wait ends at once when every other gateway is down.

**Test.** `GatewayHealthTest.aGatewayThatHasJustReturnedTakesOverFromTheLastOne`, which fails under the former rule.
