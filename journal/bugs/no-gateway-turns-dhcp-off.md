# On a subnet with no gateway, Nova told guests to use a static address

Status: fixed

**Found by** a review of what Tern relies on.

**How it showed.** Nova 26's own functions, run against the test's Neutron, described the network as `ipv4`, and not `ipv4_dhcp`. A guest that obeys has no route to metadata and names. No guest was booted.

**Cause.** Nova takes the DHCP server from a `network:dhcp` port, or else from the gateway.

**Fix.** The first binding of an instance there makes such a port, at the address from which Tern answers anyway.

**Cost.** That port counts toward the project's quota, and must be deleted before a guest can have its address.

**Test.** `test_nova`: `test_a_subnet_with_no_gateway_shows_its_dhcp_server`.
