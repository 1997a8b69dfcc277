# After a new gateway, Tern refused NetworkManager the lease that it had just offered

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** A subnet moved. The guest went from offer to refusal for a minute, and one with IPv6 stayed without IPv4.

**Cause.** [The fix for dhclient](moved-gateway-strands-dhclient.md) refuses a renewal from a guest with a former gateway. NetworkManager leaves its former address in the request that takes up an offer, so that looked like one.

**Fix.** A request that names the server and an address is no renewal. The guests were then back after 15 s.

**Test.** `DhcpServerTest.oneThatStillGivesItsFormerAddressGetsWhatItWasOffered`, which fails without the fix.
