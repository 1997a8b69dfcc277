# One replaced machine got another in, which put out a running member

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** Two members had each been started elsewhere under their names. Both old machines booted, and were ignored. Then one present member died. Its old machine took the name, and the other present member said that another process had been started.
Two of three disks were then old. With the third rebooting and the lower layers down, a saved port became a 404. A removed member's machine could do the same.

**Cause.** The old machines had told each other their new lives. A member checked only whether a peer's own name was in use, and believed all else that it knew.

**Fix.** A peer that lacks proof, or has itself been replaced, is turned away if it knows a later life under any name that is in use, in its hello or in a ping. On a new link, the name's holder first gets [time to link](second-process-gets-in-by-a-restarted-peer.md).
To the gate this is a lost link, so its proofs are as they were. A peer with proof is believed as before.
A member keeps its own name in the same way, unless it is the only voter, or has long heard no majority and the peer answers at its cluster file's address.

The tester of this fix read two faults in its first form. A replaced machine that had only hung still counted as proven. And after a reboot of all, the last member kept both others waiting, since each knew the other's new life.

A removed member's machine [still had two ways](removed-machine-brings-an-old-one-in.md) to bring an old one in.

**Test.** `ReplacementTest.aSecondProcessDoesNotGetInByAPeerThatLacksProof`. Only the tester's scripts show the wait on a new link.

**Cost.** A machine that has met a second process stays out while the name's holder answers, until its folder is emptied. It used to put that holder out. After a reboot of all, the first link to the last member is dialed twice.
