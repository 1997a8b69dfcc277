# A member got its own requests back from its balancer

Status: fixed

**Found by** the tester of packets.

**How it showed.** A draining member called from the service's port. The other member got each request, and so did the caller.

**Cause.** Its switch also sent each as a forgotten answer to the member itself.

**Fix.** A datagram [from and to the listener's port](hairpin-from-service-port-goes-dark.md) never leaves as an answer.

**Test.** The end of `BalancerTest.aMemberCallsItsBalancerFromTheServicesOwnPort`.
