# After `ovs-ctl restart`, a gateway never followed its next hop's MAC

Status: fixed

**Found by** the tester of packets.

**How it showed.** No tenant had a way out 90 s after the router got another MAC.

**Cause.** The agent cleared its table of next hops once, before the saved rules were put back. It never refreshed those.

**Fix.** It watches its tables of next hops and of standby ports, and removes what it did not write.

**Test.** `AgentMemoryTest.aGatewayFollowsItsNextHopAfterSavedRulesWerePutBack`, which failed without the fix.
