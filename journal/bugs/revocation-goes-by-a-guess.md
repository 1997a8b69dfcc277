# Where neither end knows who opened a flow, a revocation goes by a guess

Status: open

**Found by** the review of 0.5.0's promises.

**How it showed.** Two guests allow each other's UDP in both directions. Both switches forget a flow, and its server speaks first. The server then loses its ingress rule, and the flow goes on.
No packet passes that today's rules forbid: the server may open that very flow. But the revocation should have ended it.

**When.** The groups must allow the flow in reverse, and its server must speak first. Then either of these leaves no end that knows:

- Both ends forget, by migration, restart or failover, with no packet in between. A migration counts from its first step. For TCP the rule must be gone by then.
- The flow was never answered, and the server's end forgets. The rule is revoked before the server first speaks, or the server speaks only in fragments. The opener's end knows only that it
  has sent, and not that anything was let in.

**Cause.** The switches hold exactly what they would if the server had opened a new flow, which its groups allow. Only the guests know better, and Open vSwitch
[cannot import a tracked connection](connection-stalls-when-both-ends-forget.md).

**Fix.** None exists for the first case without handing connections from switch to switch: whatever stops this flow stops that new one. For the second, [a receipt](unanswered-flow-outlives-its-rule.md) was weighed and not built.

Two more cases are fixed, since an end still knew. Their tests in `OpenersTest` fail without the fixes.

- A contested flow's client forgot it, and took itself for the server. The other end believed its claim. A contested end now stays so.
- A server that had forgotten sent fragments to an unfiltered client, whose switch did not track those. [It now does](unfiltered-fragments-contest-a-flow.md).

**TCP no longer guesses.** It went by the ports. The packet model's seed 201 showed what that cost: in its conversations 30039, 34026 and 35069, a port that had replaced a client was taken for the opener, and
heard from the server after it had lost its ingress rule. Each was replayed alone, and was a real leak. A segment with no SYN that neither end knows now makes the connection contested, also in fragments and at a gateway.
So revoking either direction stops it, [even the one that it never needed](connection-stalls-when-both-ends-forget.md). `OpenersTest.tcpThatBothEndsHaveForgottenEndsWithItsRuleWhateverItsPorts` and `tcpFromOutsideThatBothEndsHaveForgottenEndsWithItsRule` fail without that.

The first form of that fix had two faults at appliances. A forwarded segment with no claim got its connection contested, which then refused the opener; the same seed found that. And a contested appliance vouched for what it passed on.
`tcpThatIsPickedUpThroughAnApplianceNeedsItsServersRuleAndGoesOn` guards against both. Its conversation 146160 then showed that a contested connection's ICMP errors were judged in one part only. They now need both.

Conversations 3083 and 5077 of that seed were replayed too. The egress rule went first. Then a new gateway heard the server, and the client migrated, so its packets left as replies under its ingress rule.
A gateway now refuses those, [at a cost](server-waits-after-failover-and-migration.md): `OpenersTest.aRevokedClientSendsNoRepliesThroughAGatewayThatHeardItsServerFirst` fails without that.
The server's next segment still opens the connection in reverse, if the client's ingress rules allow it.

Two ways to cut the rest were weighed, and not built. To refuse every segment that nobody knows would also end each connection between two guests of one hypervisor whose switch restarts.
To contest every datagram that nobody knows would make each new flow need the rules of its reverse, with no fault at all.

**Remedy.** Revoke the reverse too, or disable the port.

**Test.** `OpenersTest.aFlowThatBothEndsHaveForgottenEndsWithItsRule`, which is expected to fail.
