# A cut-off gateway hides the addresses that it lost from its provider guests

Status: fixed

**Found by** a tester of packets.

**How it showed.** A gateway was cut off, and yielded. Machines reached a floating IP at its new gateway, but another tenant's provider guest on the old one did not.

**Cause.** The guest's frame is first offered to the switch's own outside addresses. The stale rule marked it as taken, and then dropped it as yielded.

**Fix.** That drop clears the mark, so the frame goes on to the uplink.

**Test.** `ProviderNetworkTest.aGuestOnACutOffGatewayReachesTheAddressesThatThatHasLost`.
