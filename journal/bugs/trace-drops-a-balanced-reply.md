# A trace dropped a balancer's reply in a subnet with no router

Status: fixed

**Found by** the tester of packets.

**How it showed.** Real calls were answered, and the trace blamed the missing router.

**Cause.** The traced reply went back to the request's source MAC. A balanced frame comes from the gateway's, but a guest answers by its own routes.

**Fix.** Every traced reply asks for its next hop, as the request does.

**Test.** `BalancerTraceTest.aMemberAnswersANeighbourWithNoRouter` fails without the fix.
