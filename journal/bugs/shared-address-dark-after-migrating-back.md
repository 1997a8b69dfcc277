# A shared address went dark after its owner migrated away and back

Status: fixed

**Found by** the tester of packets.

**How it showed.** 0 of 20 pings were answered, with the port up and a clean status.

**Cause.** The rule that made the port stand by outlived its binding, and matched the next one.

**Fix.** The rule also matches the binding's zone, and ends when no claim is heard. The claim follows its port. See [the
claims](late-sharer-gets-owners-packets.md).

**Test.** `AgentMemoryTest.aSharedAddressFollowsItsOwnerBackToWhereThatStoodBy`, which failed without the fix.
