# A gateway that woke from a pause drew its former tenants' traffic

Status: fixed

**Found by** the tester of packets.

**How it showed.** Three floating IPs got 0 of 60 datagrams each, with a clean status.

**Cause.** It answered queued ARP requests by its old rules, so the physical switch learned the MACs there. The acting gateway had no reason to speak
again.

**Fix.** A gateway that loses an address asks for it three times, with an ARP probe. The present gateway's answer crosses just the physical switches
that could be wrong. Announcing every address all the time would have cost broadcasts for ever.

**Test.** `AgentMemoryTest.aGatewayThatLosesAnAddressHasThePresentOneSpeakForIt`, which failed without the fix.

**Cost.** Three broadcasts for each address that leaves a gateway.
