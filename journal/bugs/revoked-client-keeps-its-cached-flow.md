# A revoked client keeps its access, through a cached flow

Status: fixed

**Found by** a tester of packets, on the user-space datapath of Open vSwitch 3.1.0.

**How it showed.** A group let in one `/32`, then everybody, and then nobody. That client was still answered 14 s after `installed`, in 6 of 10 rounds.

**Cause.** The second step left the client's narrow flow within a wide one. To change a flow's actions, the user-space datapath looked it up by its packet, and so could change the wide one twice. The narrow one lived on in the cache of whole headers, for as long as it was used.
Upstream mended that in 3.0.5, 3.1.3, 3.2.1 and 3.3.0 ("dpif-netdev: Fix dpif_netdev_flow_put"). [The work on cached flows](../cached-flows.md) made it likely, but any change that widens what later flows match can bring it about.

**Fix.** On an earlier release in user space, the agent turns wide flows off, [for these reasons](../exact-flows.md). The first form of that let IGMP outlive every revocation, as that page tells.

**Test.** `RevokedFlowsTest`, which leaves the cache alone, and `ExactFlowsTest`. No test had seen it, since the other forwarding tests purge the cache after each change.

**Wrong guess.** The test first sent much traffic by the wide flow, so that the cache would sort it first. It failed in one round of four. What made it fail was that the wide kind of flow came into the cache before the narrow one.
