# ICMP errors for a server were judged as for port 0, if its switch picked the connection up from fragments

Status: fixed

**Found by** the packet model with floods, in round 98 of seed 2 and round 86 of seed 3. It needs no flood.

**How it showed.** The switches forgot a TCP connection that the groups allow in both directions, and the client's next segment came in fragments. Data went on, but an error for the server was lost, since its rule named its port.
A test then showed the reverse too. With that rule replaced by one for TCP port 0, the error still arrived.

**Cause.** A contested entry keeps its port's own port number in the label, and `IcmpErrors` judges errors by that. `FirstFragments.pickedUp` makes the entry contested without it. Both seeds' entries had 0 there.

**Failed fix.** Each fragment's copy wrote the tracker's port into the label. It stayed 0: the user-space tracker acts for the last fragment, and Open vSwitch gives a later fragment none of the tracker's ports.

**Fix.** The server's first whole answer writes the port, with the note that errors need anyway. Until then an error needs a rule for every protocol, as on any entry with no note.

**Test.** `IcmpTest.errorsReachAServerWhoseConnectionWasPickedUpFromFragments` and `noRuleForAnotherPortLetsInTheErrorsOfSuchAConnection`.
