# A shared address went dark when its backup's partition healed

Status: fixed

**Found by** the tester of the fixes for packets, in the first form of [the claims](late-sharer-gets-owners-packets.md).

**How it showed.** The backup announced the address while it was cut off, and later stepped back in silence. The master then got nothing.

**Cause.** The backup's agent repeated its later claim, and the master stood by.

**Fix.** An owner whose agent was listening yields only to an announcement that it has heard, or to a claim that crossed its own.

**Test.** `SharersTest.aClaimThatWasMadeInAPartitionDisplacesNoOwnerEvenAfterItsAgentWasAway`, which failed without the fix.

**Cost.** Both ports then get the packets, until [the guests have been asked](rejoined-port-never-stands-by.md).
