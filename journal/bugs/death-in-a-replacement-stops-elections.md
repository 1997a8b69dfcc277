# The leader's death in the middle of a replacement stops all changes

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The newcomer had its vote, and the call had ended. The leader died, and its last entries missed the member that was to stay. Three of four voters ran, and elected nobody in 40 s.

**Cause.** The newcomer and the member that leaves are missing from each other's cluster files. They dialed each other only for a gate's proof, so only the member with the shortest log could collect three votes.

**Fix.** Each voter dials any other that it has no link to, at the address that a peer gives.

**Test.** `ReplacementTest.threeOfFourElectInTheMiddleOfAReplacement`.
