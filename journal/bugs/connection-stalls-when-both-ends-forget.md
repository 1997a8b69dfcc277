# A connection that both switches have forgotten waits for its opener

Status: open

**Found by** the packet model.

**How it showed.** Both ends of an idle connection migrate, or lose their Open vSwitch. What the server then sends is dropped, until the client sends again.

**Cause.** Only the guests still know who opened it, and a switch must not believe a guest: any could then reach a closed port by choosing its source port.
Open vSwitch cannot import a tracked connection: in 3.1 and 3.7, `include/openvswitch/ofp-msgs.h` has only two messages that flush, and `lib/dpif-provider.h` can dump,
flush and limit a datapath's connections, but not add one. A reply in fragments proves nothing either; see [connections](../connections.md).

**Narrowed.** Linux does take entries, by netlink. So on the kernel datapath a live migration [no longer forgets](../hand-over.md).

**Fix.** For the rest, none is known that lets nothing forbidden through. It was tried to believe an unproven reply, if the receiver's egress rules allow the connection. The test then passed, and
a guest with no egress rule reached port 22 of one with no ingress rule, by sending from port 53.

For TCP, the [nudge that follows a failover](failover-forgets-source-nat.md) would mend the first migration before the second comes. It was not built: the peer's agent would have to read where every port of its tenants is, at each change of one.

**Test.** `SwitchCachesTest.aServerReachesItsClientAfterBothSwitchesHaveForgotten`, which is expected to fail.

If the groups allow both directions, TCP goes on at once, but [needs the rules for both](revocation-goes-by-a-guess.md) from then on. `theClientOfAConnectionThatBothSwitchesHaveForgottenNeedsNoIngressRule` is expected to fail for that.

If such a connection goes straight to a member's target port, and the member's switch forgets it once more, it waits for its client. That switch cannot vouch for what may be a balancer's answer, and a contested end refuses it.
The packet model's seed 9101 found that, and `KnownFaults` lets such a packet be lost. `BalancerTest.aMemberThatForgetsAPickedUpDirectConnectionSpeaksFirst` is expected to fail.
