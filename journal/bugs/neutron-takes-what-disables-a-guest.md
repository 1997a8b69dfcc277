# Neutron took two requests that Tern refuses, and the driver then disabled the guest

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** A running guest's port became the 17th to list `198.51.100.7`, which lies outside its subnet. Neutron answered 200, and the port went to `ERROR` and dark. So did a fixed IP at `::1` of an IPv6 subnet with no gateway.

**Cause.** Tern limits every single address to 16 ports of a subnet, but the driver counted only those inside the subnet. It kept `::1` out of allocation pools, but not out of a port's own request.

**Fix.** Both get a 400. The first version let `::1` through while a router had only the IPv4 subnet, as the tester of this fix showed.

**Test.** `test_refusals.py`: `test_a_seventeenth_port_with_a_pair_from_outside_its_subnet` and `test_no_guest_gets_the_first_ipv6_address_of_a_subnet_with_no_gateway`.
