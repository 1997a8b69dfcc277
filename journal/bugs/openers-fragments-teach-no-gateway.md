# A gateway that has forgotten a flow does not learn its opener from fragments

Status: open

**Found by** the packet model.

**How it showed.** On the user-space datapath, a guest had opened a flow through its floating IP. The gateway forgot it, and the outside spoke first. The guest then sent only fragments.
When its own switch forgot the flow too, the answers stopped.

**Cause.** Read from the rules. The gateway's entry is back to front, and only a whole packet notes that the guest is the opener. So the gateway cannot vouch for a reply.

**Fix.** None was tried. [Replies in fragments](fragmented-replies-turn-floating-flow.md) do teach a gateway.

**Test.** `OpenersTest.aGatewayThatHasForgottenLearnsTheOpenerFromItsFragments`, which is expected to fail. The model ends a conversation before such fragments: see its `KnownFaults`.
