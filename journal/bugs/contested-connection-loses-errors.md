# A TCP connection that both switches had forgotten lost its ICMP errors

Status: fixed

**Found by** the packet model, in conversation 1046 of seed 9102.

**How it showed.** The groups allowed the connection in both directions, and its data passed. An error from the client was lost.

**Cause.** A [contested](revocation-goes-by-a-guess.md) connection's errors are judged in both parts, but the label's note served only one. In the other, only a rule for every protocol counted, and the client's named TCP.

**Fix.** A contested label names no port, so those 16 bits now hold the other part's port number. To use only the note's protocol would have missed rules that name ports.
A connection that fragments made contested has 0 there.

**Test.** `IcmpTest.errorsPassBothWaysForTcpThatBothSwitchesHaveForgotten`, which fails without the fix.
