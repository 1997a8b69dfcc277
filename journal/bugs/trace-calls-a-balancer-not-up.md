# A trace from outside said that a working balancer was not up

Status: fixed

**Found by** the tester of packets.

**How it showed.** It ended with "but only by the rules: web is not up", while every real call was answered.

**Cause.** It counted the port that holds the address, which is unbound by design.

**Fix.** From outside, only the port that is reached counts. If none is, the named port counts unless it holds a balancer's address.

**Test.** `BalancerTest.aTraceFromOutsideDoesNotNeedTheAddresssPortToBeUp`.
