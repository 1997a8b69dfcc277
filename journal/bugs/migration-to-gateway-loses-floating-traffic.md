# A migration to the gateway lost other guests' traffic to the floating IP

Status: fixed

**Found by** the tester of packets.

**How it showed.** All of it was lost from the first step until the guest had moved.

**Cause.** The destination delivered only locally whatever came from the tunnel, also after translating it.

**Fix.** A translated packet no longer counts as coming from the tunnel, and the destination also relays to the source.

**Test.** `GatewayMemoryTest.otherGuestsReachAFloatingIpWhosePortIsAboutToMigrateToTheGateway`. It fails without the fix.
