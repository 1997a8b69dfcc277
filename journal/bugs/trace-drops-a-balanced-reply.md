# A trace dropped a balancer's reply in a subnet with no router

Status: fixed

**Found by** the tester of packets.

**How it showed.** Real calls were answered, and the trace blamed the missing router.

**Cause.** The traced reply went back to the request's source MAC. A balanced frame comes from the gateway's, but a guest answers by its own routes.

**Fix.** A balanced reply asks for its next hop, as the request does. At first every reply did, but the packet model's guests answer a frame with a chosen `dst_mac` by the way that it came.

**Test.** `BalancerTraceTest.aMemberAnswersANeighbourWithNoRouter` fails without the fix.
