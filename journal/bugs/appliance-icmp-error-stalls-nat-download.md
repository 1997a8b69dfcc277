# An appliance's ICMP errors stalled a download, and never reached a client

Status: fixed

**Found by** the tester of the new rules.

**How it showed.** After an appliance had told an outside server of a smaller MTU, no reply came in. One that told a guest of it was not heard. Both
came with the fixes of rules 5, and were never released.

**Cause.** The gateway stored the error's sender as the connection's owner. And a guest's entry now named the outside as its remote end, which an
appliance was not.

**Fix.** ICMP errors leave a gateway's entry as it is. An address that no port has counts as the outside's, on any network.

**Test.** `IcmpTest.anAppliancesErrorsReachBothEndsAndCutNoConnection`. It fails without the fix.
