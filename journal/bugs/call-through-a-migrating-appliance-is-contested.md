# A TCP connection that is opened through a migrating appliance needs the rules of both directions

Status: open

**Found by** the packet model, in round 84 of seed 9102. Its conversation 82039 fails alone too.

**How it showed.** A guest called a host behind an appliance that already ran at its migration's destination. Both had rules for both directions. The appliance then lost its egress rule, and the connection stalled. One to the appliance's own address goes on.

**Cause.** An address behind an appliance has no identity, so a SYN leaves the client's switch unsure until a vouched answer comes. A migration's destination vouches for no SYN-ACK, and picks the connection up in the middle. Neither end is sure, so it is contested.

**Fix.** None was tried, for lack of time. A SYN could store the identity that an answer from such an address does.

**Test.** `OpenersTest.aCallThroughAMigratingApplianceNeedsNoRuleForItsReverse`, which is expected to fail. The packet model's `KnownFaults` lets such a packet be lost.
The test runs only in user space. In its one run on the kernel since [the hand-over](../hand-over.md), the bug did not show, probably because the source's entry reached the destination in time. A guest that answers sooner may still meet it.
