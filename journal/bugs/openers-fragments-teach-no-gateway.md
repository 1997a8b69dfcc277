# A gateway learns no opener from the fragments of a switch that has forgotten too

Status: open

**Found by** the packet model.

**How it showed.** On the user-space datapath, a guest had opened a flow through its floating IP. The gateway forgot it, and the outside spoke first. The guest then sent only fragments.
When its own switch forgot the flow too, the answers stopped.

**Cause.** Read from the rules. The gateway's entry is back to front, and only a whole packet notes that the guest is the opener. So the gateway cannot vouch for a reply.

**Fixed in part.** A switch that knows its port to be the opener says so in every fragment, and the gateway notes that. It now also knows once a whole answer has come that its ingress rules would not let in.
That mends the case above: `OpenersTest.aGatewayThatHasForgottenLearnsTheOpenerFromItsFragments` fails without it.

A guest that called its own floating IP lost the datagram that would teach the gateway. The copies that make the note and the fragments that came back in met in one zone, with
one key, and the user-space tracker took them for duplicates. The copies now get the guest's inside address again: `OpenersTest.fragmentsForAGuestsOwnFloatingIpPassAGatewayThatHasForgotten` fails without that.

**What is left.** The guest's switch has forgotten too, or has heard no whole answer, when it sends the fragments, and then forgets once more.
Only its first fragment can tell an opener from a reply, but the user-space tracker commits a datagram by the actions of its last.

The packet model's seed 12401 met another case in round 139, conversation 132013, in user space. A guest called another tenant's balancer, from floating IP to floating IP on one gateway, which then forgot. The member spoke first, and the client sent only fragments, though its switch was sure.
The client's entry at the gateway had no mark of an opener afterwards, and once the guests' switch had forgotten too, an answer was lost. Why no note was made is not known. It was not replayed, has no test, and is not in `KnownFaults`.

| Rejected | Why |
| --- | --- |
| Believe the later fragments | A reply would turn its flow round, which then outlives its ingress rule |
| Commit copies of the later ones, and add the first only if it is an opener's | A stream of replies would leave its copies in the room for incomplete datagrams, which all tenants share |

**Test.** `OpenersTest.aGatewayLearnsTheOpenerFromTheFragmentsOfASwitchThatHasForgottenToo`, which is expected to fail. The model counts on no such fragments: see its `KnownFaults`.
