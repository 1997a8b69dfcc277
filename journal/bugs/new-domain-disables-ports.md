# A new `dns_domain` in Neutron disabled running ports that had a full `dns_name`

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** After the restart, a guest named `web.OLD-DOMAIN.` lost all traffic.

**Cause.** Its name now had several labels, so the whole port counted as refused.

**Fix.** Such a port only loses its name. A request is refused only if it writes such a name.

**Test.** `test_services`: `test_a_name_under_a_former_domain_costs_a_port_only_that_name`.
