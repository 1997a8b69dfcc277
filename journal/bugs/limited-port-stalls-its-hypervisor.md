# In user space, one port's limit drops other tenants' packets

Status: fixed

**Found by** the tester who followed public reports.

**How it showed.** A port with an `ingress_kbps` was sent twice its rate. Another tenant's guests there lost 308 of 400 pings.

**Cause.** Open vSwitch failed to send to any device, as it would if the port's queue had used up the buffer of one shared socket.

**Fix.** The agent sets no such limit in user space, lifts any that it has set, and complains. The manual always said that limits need the kernel. A `netem` queue might release the sender's buffer, but the test machine's kernel has none.

**Cost.** A limit that did hold in user space no longer does, so `testing/cloud-guest/run` no longer measures one.

**Test.** `NoisyNeighbourTest.limitsFollowTheirPortAndAreMendedWithNoController`.
