# On the kernel datapath, one guest's flood stops other tenants' new flows

Status: fixed

**Found by** the forwarding tests, under emulation.

**How it showed.** While a guest sent packets of ever new kinds, another tenant's new connections did not open. Cached flows went on.

**Cause.** Open vSwitch 3.1 takes the kernel's cache misses from one queue for each CPU, whatever port they came from, and the kernel drops what does
not fit (`dpif_netlink_recv_cpu_dispatch` in `dpif-netlink.c`). `dpif_netlink_open` asks for that mode whenever the kernel has it, with no setting, and still does in 3.7.
The loss comes before any rule is consulted.

**Fix.** The agent puts a socket filter on each queue, which admits a miss only while its sender holds less than the room that is left. [The journal](../limits.md#floods) has what was tried before.

**Test.** `NoisyNeighbourTest.onTheKernelAFloodStopsNoOtherTenantsNewFlows` and its twin for the tunnel, in `tools/kernel-test`, and `MissQueueTest`. The first pauses the switch while the bully sends, so the queue fills on any machine.
