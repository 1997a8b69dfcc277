# The name that Neutron makes from a port's IPv6 address did not resolve

Status: fixed

**Found by** a developer, while fixing [the IPv4 one](reported-name-does-not-resolve.md).

**How it showed.** A port with no `dns_name` has two names in its `dns_assignment`. Only the one from its IPv4 address resolved.

**Cause.** A port in Tern has one hostname.

**Fix.** Such a name holds its address, so no second field or rule is needed. The name server looks the address up, and answers if that port's hostname has the form `host-10-0-1-5`. The reverse name agrees.

**Cost.** Such a query costs as much as a reverse one.

**Test.** `NameServerTest.aHostThatIsNamedAfterOneAddressIsAlsoNamedAfterTheOther`, and `test_services`: `test_both_names_that_neutron_reports_resolve`.
