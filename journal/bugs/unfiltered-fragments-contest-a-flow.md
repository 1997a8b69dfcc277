# An unfiltered server's first answer in fragments makes its client need an ingress rule

Status: open

**Found by** the packet model, in [the fix for unanswered flows](unanswered-flow-outlives-its-rule.md). It was never released.

**How it showed.** A client whose groups allow both directions asked an unfiltered server, whose first answer came in fragments. No switch forgot anything. The client then lost an ingress rule,
and its own questions no longer left.

**Cause.** An unfiltered port's fragments are not tracked, and claim nothing. The client's switch takes that for a server that has forgotten the flow, and marks it as contested.

**Fix.** None yet.

**Test.** `ConnectionsTest.aClientNeedsNoIngressRuleAfterAnUnfilteredServersFragments`, which is expected to fail. The model ends a conversation before such an answer: see its `KnownFaults`.
