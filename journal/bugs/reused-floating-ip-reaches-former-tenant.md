# Connections to a floating IP reached the tenant that had it before

Status: fixed

**Found by** the tester of packets.

**How it showed** A gateway was cut off from the controllers. Its tenant gave an address up, and another took it. The old gateway still
answered for it, and got 13 of 20 connections.

**Cause** Ofports and seats wait for their release to be confirmed. Outside addresses did not.

**Fix** From feature level 6, `ReleasedAddresses` notes each address that leaves a gateway, also in a failover. Another tenant gets a 503
until every such gateway has confirmed, or is forgotten. Waiting for all of the network's gateways would miss one that was taken off the
list, and would let a dead one hold back addresses that it never had. When the level rises, each gateway that is down counts as holding all
its network's addresses.

The tester of this fix found two faults in it. An address that moved to another external network was not checked. And an allocation that fell
on a held address was a 503 at every retry, since a refusal does not move the place where the search starts. It now takes another address, and
writes that into the recorded operation, so that a replay of the accepted changes gives the same. A third was that only addresses in use
were held when the level rose, and not those given up earlier. Nothing tells which those were, so every free one is held.

**Test** `ReleasedAddressesTest`. It fails without the fix.

**Cost** A section in the snapshot. An address cannot pass between tenants within one change (409).
If a gateway is down when an upgrade ends, its network gives out no address until it is back or forgotten.
