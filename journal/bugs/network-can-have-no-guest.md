# Neutron accepted networks on which no guest could boot

Status: fixed

**Found by** a trial under real Nova.

**How it showed.** A network that was shared and external, had port security off, or had only IPv6 read `ACTIVE`. Nova hid each port's refusal behind "Exceeded maximum number of retries".

**Cause.** Only ports were judged for these.

**Fix.** A request that makes a network one of the first two is refused. Older ones go on working, since routers and ports with port security can use them.
A network with only IPv6 is in `ERROR` instead. Terraform makes a network's two subnets at once, so a refusal would fail at random.
The refusal for port security also advised a pair of `0.0.0.0/0`, which draws no packets to an announced address. It now says to list that address.

**Test.** `test_refusals`: `test_networks_on_which_no_guest_can_boot` and `test_a_network_is_in_error_while_it_has_only_ipv6`.
