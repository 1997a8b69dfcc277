# A route's next hop gets an appliance's answers though it lacks the pair

Status: open

**Found by** the tester of [the fix for heirs of a pair](flows-of-a-pair-pass-to-its-heir.md).

**How it showed.** Two appliances listed one range, and the route led to the older. Its next instance had no pair and only an egress rule. It got the answers to the former's flows, from peers, a balancer and the outside.

**Cause.** The standby is still the last to have come to the pair, so peers go on vouching. The receiver's switch takes a vouched reply for any address.

**Fix.** None was tried, for lack of time. A switch should learn from a vouched reply only if the port may send from its destination. Move the route before the port changes hands.

**Test.** `PairHeirsTest.anHeirWithoutThePairGetsNoAnswers`, which is expected to fail.
