# A limit that is removed with tc stays off

Status: fixed

**Found by** the tester of packets.

**How it showed.** 30 s after `tc qdisc del`, a port limited to 400 kbit/s got over 2,200.

**Cause.** The agent reviewed only the database, and Open vSwitch sets a device up only when its row changes.

**Fix.** Each review also lists the qdiscs. A limit whose qdisc is gone is lifted in the database, and set again at the next turn. An edit of a class or filter inside a qdisc is not noticed.

**Cost.** One `tc` every 5 s on a hypervisor with limits.

**Test.** `NoisyNeighbourTest.limitsFollowTheirPortAndAreMendedWithNoController`, on the kernel datapath.
