# On the kernel datapath, UDP-Lite passes no gateway

Status: open

**Found by** the packet model.

**How it showed.** It lost seven allowed packets of UDP-Lite between guests. A test with a right checksum loses every one.

**Cause.** Linux's `udplite_error`, in `net/netfilter/nf_conntrack_proto_udp.c`, checks the sum with `IPPROTO_UDP` in the pseudo-header. So the tracker calls a right packet invalid.

**Fix.** Between guests, such packets now go to the agent, as they do in user space, and the model sends them again. A router's address needs the tracker to translate. A floating IP could do without, which was not built.
By that source, `net.netfilter.nf_conntrack_checksum=0` avoids it. The agent does not set that, since it changes the host's own firewall too.

A new floating IP's first ping was also lost once. That has not been reproduced.

**Test.** On the kernel, `OddPacketTest.udpLiteWithItsRightChecksumIsAnswered` fails without the fix, and `GatewayTest.udpLiteLeavesByAFloatingIp` is expected to fail.
