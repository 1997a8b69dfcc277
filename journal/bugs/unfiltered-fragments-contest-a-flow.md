# An unfiltered server's first answer in fragments makes its client need an ingress rule

Status: fixed

**Found by** the packet model, in [the fix for unanswered flows](unanswered-flow-outlives-its-rule.md). It was never released.

**How it showed.** A client whose groups allow both directions asked an unfiltered server, whose first answer came in fragments. No switch forgot anything. The client then lost an ingress rule,
and its own questions no longer left.

**Cause.** An unfiltered port's fragments are not tracked, and claim nothing. The client's switch takes that for a server that has forgotten the flow, and marks it as contested.

**Fix.** An unfiltered port's fragments are tracked if the other end is a filtered port, and so make the claims of whole packets. Such datagrams were under the tracker's limits already.
Those between two unfiltered ports stay untracked, which is where [an earlier attempt](unfiltered-fragments-correct-no-guess.md) failed.

**Rejected.** To let no unclaimed fragment contest a flow. The client's switch sees just the same when it has forgotten a flow that the unfiltered port opened, which would then outlive its revocation.

**Test.** `ConnectionsTest.aClientNeedsNoIngressRuleAfterAnUnfilteredServersFragments`, which fails without the fix. The packet model now sends such answers.
