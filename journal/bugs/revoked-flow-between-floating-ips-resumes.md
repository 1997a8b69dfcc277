# A revoked flow between two floating IPs resumed, with no egress rule at either guest

Status: fixed

**Found by** the tester of the packet fixes.

**How it showed.** The client lost its egress rule, and let everything in. Its switch and the gateway then forgot the flow. The server's next reply arrived, and both went on.

**Cause.** The gateway dropped the server's claim between the two addresses, so the client's switch took the reply for a first packet. Each end then held the other for the opener.

**Fix.** The gateway passes on that the packet was sent only as a reply. A switch that has forgotten the flow lets it in only if the client's groups allow both
directions. It proves nothing more, as the server may be answering a forged source. A reply to an address that is itself known to be the server's is dropped.

**What is left.** Between two gateways the packet crosses the external network, which carries no claim. There each tenant sees only the outside, and its own groups are kept:
the client's let in just such a packet from anybody, and the server's let it answer. That was tried with two tenants on the user-space datapath. Either's revocation stopped the flow, also after the
client's gateway had forgotten it. It went on only once the client's switch had forgotten it too, and stopped again when the client's ingress rule went.

**Test.** `GatewayMemoryTest.aRevokedFlowBetweenFloatingIpsStaysShutWhenItsClientAndTheGatewayForget` and `anAllowedFlowBetweenFloatingIpsGoesOnWhenItsClientAndTheGatewayForget`.
They fail without the fix.
