# The check before the move from OVN missed IPv6 that would end

Status: fixed

**Found by** a tester of the Neutron driver, in 0.8.0.

**How it showed.** The check passed. After the move, IPv6 was dead on a network whose router had only its IPv4 subnet, and from outside for a prefix that had been routed to its router's gateway address.

**Cause.** The check listed only what the driver refuses. It refuses neither, since each is a step on the way to a subnet that works.

**Fix.** The check lists both, with their remedies.

**Test.** `test_after_ovn.test_the_check_names_ipv6_that_would_end`.
