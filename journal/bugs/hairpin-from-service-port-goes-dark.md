# A member that called its UDP balancer from the service's port went dark

Status: fixed

**Found by** the tester of packets.

**How it showed.** 3 of 20 datagrams reached the member itself, and after its removal none reached the other.

**Cause.** Both halves of the hairpin are one entry, which each half turned round.

**Fix.** Such a datagram is the same as a request and as an answer. It always leaves as the one, and comes back as the other.

**Test.** `BalancerTest.aMemberCallsItsBalancerFromTheServicesOwnPort`, which fails without the fix. The packet model makes no such calls.
