# Fragmented UDP passed between two ports that let nothing in

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** Two guests with only an egress rule sent each other large datagrams, on one pair of ports. All but the first arrived.

**Cause.** A switch that did not know the flow tried a fragment only as an opener's, but claimed that it was allowed either way. The other switch had noted
its own guest's datagram, and so took this one for the reply.

**Fix.** Such a fragment claims what was checked: that its sender may open the flow.

**A mistake on the way.** A switch that was sure of the opposite dropped these, so a migration cut a stream of large datagrams even with open groups. The
tester of the packet fixes found it. They now pass there if the groups allow both directions. So they do [at a gateway](migrated-server-stalls-in-fragments.md).

**Test.** `SwitchCachesTest.fragmentsOpenNoFlowBetweenTwoPortsThatLetNothingIn`. It fails without the fix. `aServerThatHasForgottenGoesOnInFragmentsIfItsClientLetsThemIn`
shows the mistake.

**Cost.** A server whose switch has forgotten a flow cannot answer in fragments until its client sends again, unless the client lets them in as a
new flow. Before, the server's egress rule was enough.
