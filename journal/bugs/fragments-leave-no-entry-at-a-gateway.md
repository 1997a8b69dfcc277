# A flow that opens in fragments can leave no entry at its floating IP, and lose its answer

Status: open

**Found by** `PacketModelTest`, in round 96 of its default seed, on the user-space datapath. It showed in both runs on free cores. It did not in four on two cores, nor when
`-Dtern.conversation=91080` sent that conversation alone.

**How it showed.** A port was replaced, and the new one sent UDP in three fragments from its floating IP to another's, all on one switch. They arrived. The answer was lost.
The tracker then had the flow in the zones of both ports and of the server's address, but not in that of the client's.

**Cause.** Unknown. A guess is that Open vSwitch 3.1 hands reassembled fragments to whichever visit to the tracker comes next, as other conversations were under way.

**Tried.** A test of that story alone passed, whole and in fragments, with and without a late answer before the first packet. So there was nothing to fix it by.

**Test.** None of its own. The model ends a conversation before such a packet, and `-Dtern.known.faults=true` sends it. That may also change the later draws.
