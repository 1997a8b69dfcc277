# Clearing one Neutron subnet's gateway cut its whole router off from the outside

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** Neutron answered 200. A floating IP on another subnet went dark, and stayed `ACTIVE`.

**Cause.** Neutron asks whether a gateway is in use only when it is given a new one, and the driver judged the subnet without its router. A router with any fault lost its way out. A floating IP's status did not look at Tern's router.

**Fix.** That request gets a 400. A router that has such an interface already keeps its routes and its way out. A floating IP is `DOWN` while Tern's router has no way out.

**Cost.** One more read for a floating IP's status.

**Test.** `test_refusals`: `test_routers`. `test_consistency`: `test_an_interface_that_lost_its_gateway_address_earlier_cuts_no_other_subnet_off` and `test_a_floating_ip_is_down_while_its_router_is_refused_its_way_out`.
