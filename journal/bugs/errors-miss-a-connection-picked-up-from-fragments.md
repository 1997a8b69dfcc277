# ICMP errors for a server are judged as for port 0, if its switch picked the connection up from fragments

Status: open

**Found by** the packet model with floods, in round 98 of seed 2 and round 86 of seed 3. It needs no flood.

**How it showed.** The switches forgot a TCP connection that the groups allow in both directions, and the client's next segment came in fragments. Data went on, but an error for the server was lost, since its rule named its port.
A test then showed the reverse too. With that rule replaced by one for TCP port 0, the error still arrived.

**Cause.** A contested entry keeps its port's own port number in the label, and `IcmpErrors` judges errors by that. `FirstFragments.pickedUp` makes the entry contested without it. Both seeds' entries had 0 there.

**Fix.** None was tried. Any copy may be the last to write the label, and only the first fragment has the ports in its header.

**Test.** `IcmpTest.errorsReachAServerWhoseConnectionWasPickedUpFromFragments` and `noRuleForAnotherPortLetsInTheErrorsOfSuchAConnection`, which are expected to fail. With a whole segment, both hold.
