# A removed member's flow resumed through another balancer

Status: fixed

**Found by** the tester of load balancers.

**How it showed.** Once the member joined a balancer with the same `target_port`, 10 of 10 datagrams reached the old client from an address that it had never called. The client had no ingress rule, and the member no egress rule. A new `port` of the listener did the same.

**Cause.** The member's entry kept one bit, that it was balanced. Its answers left by today's listener, and its switch vouched for them.

**Fix.** The entry's mark is a hash of the member, the balancer, its address and the listener. An answer by another listener is not vouched for, so only a client that called there takes it.
A later fragment has no ports, so its tag names the balancer, and its mark covers all of that balancer's listeners.

At first the agent handed a request's first fragment on last, since the tracker goes by the last one's registers. The test failed all the same, probably because Open vSwitch reorders packets that miss its cache.
The tester of the fix then found that answers in fragments were lost when nobody vouched for them, as after a change of another listener. A client that knows the flow now takes those too.

**Cost.** Up to two more rules for each member and family. An entry of 0.6.0's rules vouches for nothing until its client sends again, which matters only if the client's switch forgets it before.

**Test.** `BalancerTest.aMembersFlowsDoNotResumeThroughAnotherListenerOfItsTargetPort`, which fails without the fix.
