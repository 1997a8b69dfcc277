# The name in a port's `dns_assignment` did not resolve

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** `host-10-0-0-5.DOMAIN` got NXDOMAIN.

**Cause.** Only a `dns_name` became a hostname.

**Fix.** With a `dns_domain`, a port without one gets Neutron's name for its IPv4 address. That name gives its IPv6 address too. Neutron also reports a second name, made from the IPv6 address, which still does not resolve: a port in Tern has one hostname.

**Cost.** With a `dns_domain`, every bound port has the rules of a name.

**Test.** `test_services`: `test_a_guest_gets_its_metadata_and_its_name`.
