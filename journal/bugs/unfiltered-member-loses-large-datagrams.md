# An unfiltered port lost its largest pings once it joined a balancer

Status: fixed

**Found by** the tester of packets.

**How it showed.** On the user-space datapath, 0 of 10 direct pings of 60,000 bytes were answered.

**Cause.** All of a member's fragments were tracked, and that tracker hands out only 32 of a datagram.

**Fix.** Only those that could be balanced are tracked: of IPv4 the listeners' protocols, and all of IPv6 if the balancer has it, since its later fragments show no protocol. Those stay under the limit, and the manual says so.

**Test.** `BalancerTest.anUnfilteredMembersOtherFragmentsAreNotTracked`, which fails without the fix.
