# A running dhclient guest never gets a router that is added later

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** The guest renewed its lease, and had no default route. It missed the route to `service_ip` too.

**Cause.** dhclient takes routes only with a new lease, and the agent refused a renewal only if the gateway's address had changed.

**Fix.** It refuses one after any change of the lease's routes.

**Cost.** A change of `host_routes`, of the services' route or of having a router makes each guest take its address afresh.

**Test.** `DhcpServerTest.soMustOneThatGetsARouterOrARoute`.
