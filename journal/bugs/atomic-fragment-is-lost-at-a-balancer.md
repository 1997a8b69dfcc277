# On the user-space datapath, a whole IPv6 datagram with a fragment header is lost at a balancer

Status: open

**Found by** the tester of packets.

**How it showed.** 0 of 5 arrived. All did if they were sent straight to the member, or had destination options in place of that header.

**Cause.** The checksum is wrong once the switch has rewritten the address and the port. An unfiltered member counted five checksum errors, and a filtered one's tracker called the packets invalid. Open vSwitch's source was not read.

**Fix.** None was built. Open vSwitch matches such a packet as no fragment, so no rule can hand it to the agent. The kernel datapath was not tried.

**Test.** `Ipv6Test.anAtomicFragmentPassesABalancer`, which is expected to fail.
