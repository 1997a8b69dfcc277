# A flow that opens in fragments can leave no entry at its floating IP, and lose its answer

Status: open

**Found by** `PacketModelTest`, in round 96 of its default seed, on the user-space datapath. It showed in one run, and not in the others of that seed, nor when
`-Dtern.conversation=91080` sent that conversation alone.

**How it showed.** A port was replaced, and the new one sent UDP in three fragments from its floating IP to another's, all on one switch. They arrived. The answer was lost.
The tracker then had the flow in the zones of both ports and of the server's address, but not in that of the client's.

**Cause.** Unknown. A guess is that Open vSwitch 3.1 hands reassembled fragments to whichever visit to the tracker comes next, as other conversations were under way.
That run also had [a rule that was being repaired](a-rule-never-reads-back.md).

**Fix.** None was tried.

**Test.** None of its own. The model makes no allowance for it, so it can fail a run.
