# A removed member's pin refuses the next member's answer, if that one's switch has forgotten the flow

Status: open

**Found by** the packet model, in round 54 of seed 9102. Its conversation 50000 fails alone too.

**How it showed.** A flow was pinned to a member, which was removed. The client's next datagram went to another, whose switch forgot the flow before it had answered. Its answers were lost, though the client's switch had not forgotten.

**Cause.** Only a vouched answer moves a pin, and an unproven one must fit it. The pin still names the removed member.

**Fix.** None was tried, for lack of time. An unproven answer could pass once requests no longer follow the pin. The flow goes on when its client sends again.

**Test.** `BalancerTest.theMemberThatTakesOverAFlowAnswersAfterItsSwitchHasForgotten`, which is expected to fail. The packet model's `KnownFaults` lets such a packet be lost.
