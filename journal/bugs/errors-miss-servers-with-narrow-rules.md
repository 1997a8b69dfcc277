# ICMP errors do not reach a server whose ingress rule names a protocol or a port

Status: open

**Found by** the developer of the rules, while tracing [another bug](servers-not-told-of-mtu.md).

**How it showed.** A server that lets in one TCP port answered through its floating IP, and the external network had the smaller MTU. It got no
"fragmentation needed", and its connection hung. With a rule that lets everything in, it was told. It was seen on the user-space datapath; the kernel's was not tried.

**Cause.** An error that goes the opener's way is only "related". `is_ct_valid` in Open vSwitch's `lib/flow.h` wants "new", "established" or "reply", so
every action that reads the connection's protocol, addresses or ports is skipped. The groups then judge a packet with no protocol.

**Fix.** None was built. Passing such errors unjudged would let in those of a revoked connection. The entry's label has room for the protocol and the port, from which they
could be judged. Meanwhile, keep a network's `mtu` within the external network's, or have servers probe for the path's MTU (`net.ipv4.tcp_mtu_probing`).

**Test.** `GatewayTest.aServerThatIsLetInByPortIsToldToo`, which is expected to fail.
