# On a Neutron subnet with no gateway, Nova tells guests not to use DHCP, so they get no route to metadata and names

Status: open

**Found by** a review of what Tern relies on.

**How it showed.** Nova 26's own functions, given the answers of the test's Neutron, described the network as `ipv4`, and not `ipv4_dhcp`. No guest was booted.

**Cause.** Nova takes the DHCP server from a `network:dhcp` port, or else from the gateway.

**Fix.** None. An attempt made such a port at the first binding, and Nova then said `ipv4_dhcp`. But tempest's `test_hotplug_nic` pings that port, and Tern answers no ping in a subnet with no router. So it was taken back. It can return once that address answers.

**Test.** `tests.long.test_open_bugs`, as an expected failure.
