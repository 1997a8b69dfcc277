# On the user-space datapath, an unfiltered member of a balancer loses its own datagrams of over 32 fragments

Status: open

**Found by** the tester of packets.

**How it showed.** Between two unfiltered ports, a datagram of 40 fragments was lost, though its ports belong to no listener. It hits the listeners' protocols, and all IPv6 if the balancer has that.

**Cause.** Only the tracker can tell whether a member's fragments are balanced, since the later ones have no ports. It hands out 32 at a visit (`ipf_send_completed_frags` in Open vSwitch's `lib/ipf.c`).

**Fix.** [Other protocols are spared](unfiltered-member-loses-large-datagrams.md). For these, none was built. The agent could read the ports, but an unfiltered port's fragments would then depend on it and on its rate.

**Test.** `BalancerTest.anUnfilteredMemberSendsFortyFragmentsFromAPortThatNoListenerHas`, which is expected to fail.
