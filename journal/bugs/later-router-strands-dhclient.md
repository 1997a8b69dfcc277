# A running dhclient guest never gets a router or a route that is added later

Status: open

**Found by** the tester of clients and connectors.

**How it showed.** The guest renewed its lease, and had no default route. It missed the route to `service_ip` too.

**Cause.** dhclient takes routes only with a new lease, and the agent refuses a renewal only if the gateway's address has changed.

**Fix.** It was tried to refuse one after any change of the lease's routes, and the guest then got its router. But dhclient flushes the interface at a refusal.
So one new host route cost every such guest its other addresses and its own routes for good, and ended their connections. That was worse, and was undone. Restart dhclient in the guest.

**Test.** `DhcpServerTest.soMustOneThatGetsARouter`, which is expected to fail.
