# The owner of a shared address could miss packets just after it had moved

Status: fixed

**Found by** the packet model.

**How it showed.** In 2 of 10 seeds on a busy machine, the owner was bound to another switch, and the next reply to its shared address never came. Both
seeds had passed before.

**Cause.** The agent of a switch that an owner has left hears no later announcement, and goes on sending its claim after the port. When that port moved again,
the old claim could reach it first, and [it was an owner again for good](rejoined-port-never-stands-by.md). The true owner, new on a switch, stood by for
the first claim that it heard, until its own followed up to a second later. This was read from the code and shown in the unit test; the two runs left no evidence.

**Fix.** A claim says whether it is in doubt, as it is just after a move and while another port disputes it. A port that knows nothing yet stands by only
for one that is not. And the former owner now yields.

**Test.** `SharersTest.anOwnerThatMovesNeverStandsByForTheClaimThatAFormerOneLeftBehind`. `UpheavalsTest` excuses no loss any more.

**Cost.** A port that joins while the owner is in doubt gets copies for those seconds.
