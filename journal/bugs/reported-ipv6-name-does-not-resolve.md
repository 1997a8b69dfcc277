# The name that Neutron makes from a port's IPv6 address does not resolve

Status: open

**Found by** a developer, while fixing [the IPv4 one](reported-name-does-not-resolve.md).

**How it showed.** A port with no `dns_name` has two names in its `dns_assignment`. Only the one from its IPv4 address resolves, and it gives both addresses.

**Cause.** A port in Tern has one hostname.

**Fix.** None was tried. It needs a second name in the API and the rules.

**Test.** `tests.long.test_open_bugs`, as an expected failure.
