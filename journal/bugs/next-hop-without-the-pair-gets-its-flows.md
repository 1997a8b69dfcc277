# A route's next hop got an appliance's answers though it lacked the pair

Status: fixed

**Found by** the tester of [the fix for heirs of a pair](flows-of-a-pair-pass-to-its-heir.md).

**How it showed.** Two appliances listed one range, and the route led to the older. Its next instance had no pair and only an egress rule. It got the answers to the former's flows, from peers, a balancer and the outside.

**Cause.** The standby was still the last to have come to the pair, so peers went on vouching. The receiver's switch took a vouched reply for any address.

**Fix.** As a vouched reply arrives, the switch checks that the port has its destination, or lists it among its pairs. Otherwise the reply is unproven, and passes only if the port knows the flow.

| Rejected, by reasoning alone | Why |
| --- | --- |
| The sender's switch checks the next hop | It takes one more rule on the span for each pair, which passes the frozen estimate |
| Let it in if the port's ingress rules allow it | An heir with open groups would still get what came through a router's address |

**Cost.** One rule on the port's switch for each pair, and one look-up when a switch first sees a flow's replies. An appliance that carries only a flow's answers must list the address that they are for.

**Test.** `PairHeirsTest.anHeirWithoutThePairGetsNoAnswers`, which fails without the fix.
