# The upgrade story lost datagrams in its own wires

Status: fixed

**Found by** the authors, in three runs of five. The story was then slowed from a datagram every 5 ms to one every 20 ms, and its switches got a higher priority. That was wrong, and is undone.

**How it showed.** Guests on different switches lost datagrams while a cluster was upgraded on three cores. Guests of one switch lost none.

**Cause.** The dummy wires of `tern up --ovs`. Open vSwitch reads one packet from such a wire in two turns of its main loop, and up to 32 from a tap in one. The sender keeps
100 and drops the rest, uncounted (`dummy_packet_stream_send` and `dummy_packet_stream_run` in `lib/netdev-dummy.c`). An upgrade starts many JVMs, which slows those turns.
With captures at both ends of each wire, all 2,325 datagrams that one run lost had entered a wire, and none had left it. No tap or socket had dropped any.
A run with no upgrade lost none.

**Fix.** The story joins its switches by taps on a Linux bridge, with Linux's own queue length. A failure now also names the taps that dropped packets. Tern did not change.

**Test.** `testing/hypervisor/stories.py --start OLD_RELEASE upgrade`, and `upgrade_killed`.
