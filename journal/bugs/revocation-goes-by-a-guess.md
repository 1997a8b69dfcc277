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

**Narrowed.** On the kernel datapath, agents now [hand a guest's connections over](../hand-over.md) in a live migration, which ends both cases there. `HandOverTest.aFlowEndsWithItsRuleThoughItsServerSpeaksFirst`
and `anUnansweredFlowEndsWithItsRule` fail without that. What is left is a tracker that is lost, with nobody to hand anything over: a gateway's failover, a restart in user space, and a kernel's table that is flushed.
So is a migration in user space, one by a bare change of `switch`, and one that ends before both agents have done their work.

**Fix.** For those, none is known for the first case that costs no allowed packet, short of handing connections from switch to switch: whatever stops this flow stops that new one. [It is not proven that none exists](#a-second-reading).

For the second, one was built and run: an end that has only sent refused the other's claim to open the flow. It cut a guest that opens a flow to one whose packet it has refused, as two peers behind filters do,
and a flow from outside that was first answered after a migration. Nor did it end the revoked flow.

No rule can do better from what the switches hold. Let the server's rule go before the client's datagram comes, and not after. The datagram is then refused, and the server's flow is its own and must pass.
In both runs the client's switch has one entry that has only sent, the server's has none, and the groups are the same. So each later packet fares alike in both.
[A receipt](unanswered-flow-outlives-its-rule.md) for each new flow would tell them apart, if the datagram were held back until the receipt had arrived. That was not built.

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

**Test.** `OpenersTest.aFlowThatBothEndsHaveForgottenEndsWithItsRule` and `anUnansweredFlowThatItsServerHasForgottenEndsWithItsRule`, which are expected to fail.
`aGuestOpensAFlowToAnotherWhosePacketItHasRefused` is the second one's twin.

## A second reading

A developer who had not written these arguments tried to break them. Each pair of runs does leave the switches in the same state, so no rule that reads only the trackers and today's groups can be right in both.
But that does not prove that no fix exists:

| What the arguments leave out | What it could close | Why it was not built |
| --- | --- | --- |
| Linux can create tracked connections by netlink, though Open vSwitch cannot | Migrations on the kernel datapath, whose old switch still knows | It has been, since |
| A hypervisor can know that it has just restarted, or got a port or a tenant. It could contest unknown datagrams only then, for the tracker's timeout | The first case, if the rule goes after the server has spoken | It needs the rule that failed below, and a timer for each port. New flows of those minutes would need the rules of their reverse |
| The receiver's switch could report a refusal, in place of a receipt. If the report were lost, a flow would be cut and not let through | The second case, with no datagram held back | Each refused datagram would cost a packet through the tunnel. There was no time |
| A first fragment says that it could be a reply, and an end that has only sent contests nothing for that | The server that speaks only in fragments, which neither argument covers | The server's own entry does not say that both parts were allowed, so by reading the client's packets would still pass |

To contest every unknown datagram was then built and run, for whole UDP that both ends allow in both parts. It is one more rule in `Roles.inbound`, like that for TCP.
`aFlowThatBothEndsHaveForgottenEndsWithItsRule` then passed, and the unanswered flow still leaked. Of the other cases of `OpenersTest`, three failed, so it was undone:

- `aFlowThatEitherEndCouldHaveOpenedNeedsOnlyItsOpenersRules`, for UDP: a flow that met no fault was cut by revoking a rule that it never needed.
- `fragmentsFromAServerThatHasMigratedEndWithItsRule`, in both forms: a whole datagram of a revoked flow passed, which today it does not.
