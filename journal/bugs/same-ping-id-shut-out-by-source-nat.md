# Of two guests that pinged one host with one id, the second got no answer

Status: fixed

**Found by** the tester of packets.

**How it showed.** On the user-space datapath, two guests of one router did so, as Windows guests do. The second's pings never left.

**Cause.** Open vSwitch's user-space tracker rewrites only ports. For other protocols `nat_get_unique_tuple` in `lib/conntrack.c` gives up if the reply's
key is taken, in 3.1 as in 3.7. The kernel's rewrites the id. OpenFlow has no field for it, so no rule can.

**Fix.** A ping that got no entry goes to the agent, which flips bits of its id and hands it back. The entry is marked, and sends the answer, or an error
that quotes the ping, through the agent too. The bits follow from the guest's address, so the agent remembers nothing.

**A mistake on the way.** At first a ping that passed its sender's groups only as a possible reply went to the agent as well. Nothing leaked, but `trace`
called it answered. The packet model showed that. And the bits were at first the address's own, so neighbours with neighbouring ids collided again, as the
tester of the packet fixes found. They are now a hash of it; two pings still collide about once in 30,000 pairs.
The tester of clients and connectors found that a ping in fragments was still shut out. All of its fragments now go to the agent.

**Test.** `IcmpTest.twoGuestsPingOneHostWithOneId`, `twoGuestsSendOneHostLargePingsWithOneId`, `neighboursWithNeighbouringPingIdsAreAllAnswered` and
 `anErrorAboutAPingWhoseIdWasTakenQuotesTheGuestsOwn`. They fail without the fix.

**Cost.** Such pings need the agent, and count towards the outside address's 1,000 a second.
