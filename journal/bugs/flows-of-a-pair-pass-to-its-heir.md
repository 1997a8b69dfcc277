# Flows from an address pair passed to a port's next instance

Status: fixed

**Found by** the tester of the fixes for guests.

**How it showed.** A guest opened UDP flows from a shared address and from a range among its pairs. With no ingress rule, the port's next instance got the answers. So did a new port with the same pairs. Both needed an egress rule that allows the flow.

**Cause.** Peers knew such an address by no port's identity, so that its connections would survive a move between ports. They went on vouching for it.

**Fix.** A port gets a tenure, the next number of its tenant, whenever its guest comes to a pair. Peers, gateways and agents know the address by the holder with the highest tenure, which a rule's priority picks.
While that holder stays the same, none is newer than the flow. So answers still follow the address between ports that both had the pair.

| Rejected, by reasoning alone | Why |
| --- | --- |
| Name the port in the first slot, as gateways did | It misses an heir in any other slot, and ranges have no slots |
| Name the port that sent | A routed frame does not carry it, and a move would end its connections |
| Hash all of an address's slots | It takes 16 look-ups for each group that is tried, and does nothing for ranges |
| The heir refuses every answer that it does not know | It cannot tell those from the answers that follow a migration or a move |

**Cost.** One more rule on the span for each pair that is no shared address, and five stored bytes for such a port. It also lost answers that 0.6.0 had carried. [Most pass again](pairs-fix-lost-answers.md).

A first form gave shared addresses a third rule, which passed the frozen estimate of a tenant's rules.

**Limits.** [A next hop that lacks the pair](next-hop-without-the-pair-gets-its-flows.md) was a bug of its own. The fix takes effect at feature level 8. [The order of tenures ran out](pair-passes-to-an-heir-after-many-tenures.md), and [an identity is only a hash](heir-can-have-its-forerunners-identity.md).

**Test.** `PairHeirsTest`. Its three cases of heirs fail without the fix, and the fourth guards the move. The packet model now forbids answers to a later holder, and no longer counts on a peer's memory once a holder has come.
