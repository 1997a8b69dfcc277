# Bursts of fragments passed any security group

Status: fixed

**Found by** the tester of packets.

**How it showed.** On the user-space datapath, about one datagram in ten of a burst reached a port with no group, and some left it.

**Cause.** The tracker hands out 32 fragments at a visit, and the rest at its next one, with that visit's registers (`ipf_send_completed_frags`). A
register said that the second visit's packets had been judged. Left-over fragments could also get a whole packet's claim to be a reply.

**Fix.** A judged packet carries a stamp in its own frame, which `TRACKED` compares with the register and clears. A fragment that comes out of a whole
packet's visit is dropped. Judging it again was rejected: its datagram's other fragments would have come another way, and the tracker would not join
them. A migration's destination also let later TCP fragments skip the second visit, and no longer does.

**Test.** `SwitchCachesTest.fragmentsThatAreLeftOverDoNotFollowAnAllowedPacket`. With the stamp and the drop both undone, 38 of its 70 fragments pass the sender's groups.
The older `fragmentsThatAreLeftOverFromAVisitToTheTrackerPassNoClosedGroup` passes without the fix, since no allowed packet follows its fragments. No test shows the leak past the receiver's groups.

**Cost.** Left-over fragments of allowed datagrams are dropped too.
