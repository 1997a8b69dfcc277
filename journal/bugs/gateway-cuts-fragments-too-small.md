# A gateway cut fragments too small to pass

Status: fixed

**Found by** the tester of packets.

**How it showed.** With an MTU of 576, packets of 590 to 730 bytes were lost.

**Cause.** It cut equal pieces, and the user-space tracker drops one under 400 bytes unless it is the last.

**Fix.** A whole datagram, or its end, is cut into full pieces and a rest. Other fragments are still cut evenly, since their rest is not the last. A
fragment that fits goes on unchanged.

**Test.** `PathMtuTest`, which failed without the fix.
