# A new gateway cuts dhclient guests off for good

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** A subnet moved, and a guest kept its address. Over 80 s later it still routed by the former gateway.

**Cause.** The agent confirmed the lease, and dhclient sets routes only when its address changes.

**Fix.** A lease's server is its gateway. A renewal that is sent to any other address gets a NAK, so the guest takes the lease afresh. A guest whose renewals all go unanswered until it broadcasts, as while the agent is down, still keeps its old route.

**Cost.** When the gateway changes, every guest drops its address for a moment.

**Test.** `DhcpServerTest.aRenewalAtAFormerGatewayIsRefused`.
