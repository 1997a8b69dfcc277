# Under Neutron, a disabled VLAN network was still routed

Status: fixed

**Found by** a tester of the Neutron driver, in 0.8.0.

**How it showed.** After `admin_state_up=false` on the network, a machine on its segment still reached the project's other guests and the outside.

**Cause.** A router's interface counted as working by its own state and the router's, and not by its network's. That did no harm while only guests could be on a network, since those were disabled.

**Fix.** `ipv6.routers_at` looks at all three.

**Test.** `test_leftovers.test_a_disabled_vlan_network_leaves_its_router`.
