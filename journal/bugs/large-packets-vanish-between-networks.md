# Large packets vanish between a tenant's networks whose MTUs differ

Status: open

**Found by** the audit of 0.4.0.

**How it showed.** A guest sends a packet that fits its own network to one with a smaller MTU. It is neither cut up nor refused, and the receiver's interface drops it.

**Cause.** Only a gateway measures packets.

**Fix.** No attempt yet. The sender's switch would have to measure every routed packet to such a network, and its agent's error would have to pass the
sender's own filter. TCP is spared, as each end announces its own segment size. Giving a router's networks one MTU avoids it.

**Test.** `SwitchCachesTest.whoeverSendsTooMuchForAnotherNetworkIsToldOrHasItCutUp`, which is expected to fail.
