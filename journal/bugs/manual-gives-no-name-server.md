# With the manual's configuration, guests got no name server

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** The lease of a subnet that listed none had no option 6.

**Cause.** Tern offers its name server only with a domain, and the driver gave none for Neutron's default.

**Fix.** Such a subnet gets `openstacklocal`, as under Neutron's DHCP agent.

**Test.** `test_services`: `test_a_subnet_has_a_name_server_though_neutron_keeps_no_names`.
