# Under Neutron, a router's interface on an external network was ACTIVE and did nothing

Status: fixed

**Found by** a tester of the Neutron driver, in 0.8.0.

**Cause.** An external subnet has no router in Tern, but nothing refused the interface.

**Fix.** The interface is refused, and so is making a routed network external. A router that has one already is in `ERROR`, and keeps its other subnets.

**Test.** `test_providers.test_no_router_has_an_interface_on_an_external_network`.
