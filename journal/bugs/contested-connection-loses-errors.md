# A TCP connection that both switches have forgotten can lose its ICMP errors

Status: open

**Found by** the packet model, in conversation 1046 of seed 9102.

**How it showed.** The groups allowed the connection in both directions, and its data passed. An error from the client was lost.

**Cause.** Read from the rules. A [contested](revocation-goes-by-a-guess.md) connection's errors are judged in both parts, but the label's note serves only one. In the other, only a rule for every protocol counts, and the client's named TCP.

**Fix.** None was tried. The note's protocol could serve both parts.

**Test.** `IcmpTest.errorsPassBothWaysForTcpThatBothSwitchesHaveForgotten`, which is expected to fail.
