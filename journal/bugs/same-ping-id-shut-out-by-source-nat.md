# Of two guests that ping one host with one id, the second gets no answer

Status: open

**Found by** the tester of packets.

**How it showed.** On the user-space datapath, two guests of one router did so, as Windows guests do. The second's pings never left.

**Cause.** Open vSwitch 3.1's user-space tracker rewrites only the ports of TCP and UDP. For other protocols `nat_get_unique_tuple` in
`lib/conntrack.c` gives up if the reply's key is taken. The kernel's rewrites the id.

**Fix.** None. OpenFlow has no field for an echo's id, so no rule can rewrite it or choose a zone by it. A floating IP avoids it.

**Test.** `GatewayTest.twoGuestsPingOneHostWithOneId`, which is expected to fail.
