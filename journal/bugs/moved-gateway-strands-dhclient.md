# A new gateway cuts dhclient guests off for good

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** A subnet moved, and a guest kept its address. Over 80 s later it still routed by the former gateway.

**Cause.** The agent confirmed the lease, and dhclient sets routes only when its address changes.

**Fix.** The agent notes the gateway that each guest was given, also for the next agent. A guest with a former one gets a NAK, and takes its lease afresh. One that migrates before it has asked again is missed.
The first attempt refused renewals that were sent to the former gateway, but the rules never show the agent those.

**Cost.** When the gateway changes, every guest drops its address for a moment.

**Test.** `DhcpServerTest.aGuestWhoseGatewayHasMovedMustTakeItsLeaseAfresh`.
