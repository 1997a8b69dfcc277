# After a failover, a guest was nudged about a connection that another had opened

Status: fixed

**Found by** the packet model, in round 12 of seed 0, when it accepted a nudge only for a connection that the guest had sent on.

**How it showed.** A guest got an empty segment from its own address to a shared one.

**Cause.** Another port had called it from that shared address. The agent took every connection from one of a port's addresses for the port's own.

**Fix.** It passes over a connection that stays in the port's subnet. The first fix passed over only those to one of the port's addresses, and the same seed then found a nudge for a call to its former address.
Seed 201 then found one at an appliance that had got its caller's address. So it also passes over a connection whose label names a port. A contested one names none, and [is still mistaken](appliance-is-nudged-for-a-contested-call.md).

**Test.** `ConnectionNudgerTest`, which fails without the fix. Nudges come by the clock, so the model accepts one for a connection that the guest has sent on, and for no other but that open bug's.
