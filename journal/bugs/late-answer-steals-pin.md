# A stalled member's late answer took connections from a sound one

Status: fixed

**Found by** the tester of packets.

**How it showed.** A member's hypervisor stalled for some seconds. When it went on, 8 to 12 of 20 connections that the other member had served meanwhile hung.

**Cause.** Any vouched answer moved the pin, and a SYN-ACK that did not fit ended the client's entry.

**Fix.** An answer moves a pin only if requests would no longer follow it, for TCP and UDP, at a port and at a gateway. A SYN clears the pin, and a SYN-ACK ends no entry that has one.

**Test.** `BalancerTest.aStalledMembersLateAnswerTakesNoFlowFromAnother`, which fails without the fix.
