# On the user-space datapath, a filtered port loses IPv6 datagrams that have destination options behind their fragment header

Status: open

**Found by** the tester of packets.

**How it showed.** 0 of 10 arrived. They pass with the options in front, between unfiltered ports, and on the kernel datapath.

**Cause.** Open vSwitch's `ipf_v6_key_extract` in `lib/ipf.c` takes a fragment's length from `dp_packet_l4_size`, which leaves out those options. The first fragment thus seems to end before the second begins, and the datagram is never complete. That is so in 3.1.0 and in its newest source.

**Fix.** None was built. Rules can neither see these options nor judge fragments without the tracker. Use the kernel datapath.

**Test.** `Ipv6Test.fragmentsPassWhereverTheirOptionsStand`, which is expected to fail.
