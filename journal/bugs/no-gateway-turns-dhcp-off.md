# On a Neutron subnet with no gateway, Nova told guests not to use DHCP

Status: fixed

**Found by** a review of what Tern relies on.

**How it showed.** Nova 26's own functions, given the answers of the test's Neutron, described the network as `ipv4`, and not `ipv4_dhcp`. A guest that obeys has no route to metadata and names. No guest was booted.

**Cause.** Nova takes the DHCP server from a `network:dhcp` port, or else from the gateway.

**Fix.** The first binding of an instance there makes such a port, at the address from which Tern answers anyway. It goes with the subnet or its DHCP, or when a gateway comes.
A first attempt gave the port to the subnet's project. It then used up quota, and failed tempest's `test_hotplug_nic`, which pings each of a project's ports. Now it has no project, like a router's gateway port.

**Cost.** That address still answers no ping. The port must be deleted before a guest can have its address. A guest that has booted already keeps its static address.

**Test.** `test_nova`: `test_a_subnet_with_no_gateway_shows_its_dhcp_server_for_as_long_as_it_has_one`.
