# On the kernel datapath, one guest's flood stops other tenants' new flows

Status: open

**Found by** the forwarding tests, under emulation.

**How it showed.** While a guest sent packets of ever new kinds, another tenant's new connections did not open. Cached flows went on.

**Cause.** Open vSwitch 3.1 takes the kernel's cache misses from one queue for each CPU, whatever port they came from, and the kernel drops what does
not fit (`dpif_netlink_recv_cpu_dispatch` in `dpif-netlink.c`). `dpif_netlink_open` asks for that mode whenever the kernel has it, with no setting, and still does in 3.7.
The loss comes before any rule is consulted.

**Fix.** None in the rules. [Meters](../ordinary-hypervisors.md#meters) were tried: they cannot stop packets of new kinds, and they broke `ovs-ctl restart`.
Policing the interface comes early enough. A port's `egress_kpps` does that, but caps the guest's allowed traffic too, so it is left to the operator.
[A cap that lasts only while a guest floods](../limits.md#floods) was tried, and not shown to work.

**Test.** `NoisyNeighbourTest.onTheKernelAFloodStopsNoOtherTenantsNewFlows`, in `tools/kernel-test`, is expected to fail. It pauses the switch while the bully sends, so the queue fills on any machine.
