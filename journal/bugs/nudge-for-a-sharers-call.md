# After a failover, a guest was nudged about a connection that another had opened

Status: fixed

**Found by** the packet model, in round 12 of seed 0, when it accepted a nudge only for a connection that the guest had sent on.

**How it showed.** A guest got an empty segment from its own address to a shared one.

**Cause.** Another port had called it from that shared address. The agent took every connection from one of a port's addresses for the port's own.

**Fix.** It passes over a connection that leads to one of them too.

**Test.** None shows it now. Nudges come by the clock, so the model accepts one for a connection that the guest has sent or got, and for no other.
