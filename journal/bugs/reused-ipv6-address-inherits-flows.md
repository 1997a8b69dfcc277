# A port that got a public IPv6 address inherited its flows with the outside

Status: fixed

**Found by** the tester of packets.

**How it showed.** With no egress rule, the new port reached the former one's client. With only an egress rule, it could not open a flow between the same ports.

**Cause.** The gateway compared an entry's owner only for what came in. What left went by the old marks, and wrote its own name over the label.

**Fix.** The label is compared both ways, and written afterwards. A packet that may open a flow starts a former owner's entry afresh, and an unproven reply is dropped.

**Cost.** A copy of each IPv6 flow's first packet visits the gateway's tracker.

**Test.** `Ipv6Test.aPortThatGetsAnAddressInheritsNoFlowWithTheOutside`, which fails without the fix.
