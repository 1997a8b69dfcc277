# An allowed flow stays blocked after its reverse was revoked

Status: open

**Found by** the tester of packets.

**How it showed.** Two peers talk UDP from and to one fixed port. The right of the one that spoke first is revoked. The other may still open the flow,
but none of its datagrams passes for as long as it keeps sending.

**Cause.** Its datagrams count as replies of the revoked connection, and each renews the entry, even though it is dropped.

**Fix.** None. Three were worked out on paper, and none was built. Trying a refused reply as an opener's packet lets any UDP session outlive its
revocation if its server may send out and its client lets all in, which breaks the promise that revoking a rule stops its connections. Letting the
entry expire needs a look-up that does not renew it, and neither tracker has one; the peer's entry is renewed likewise. Doing the first only between
equal ports mends a revoked ingress rule, but for a revoked egress rule every reply would have to be tried both ways, and cached by its source port.
The flow opens once both ends have been silent for the tracker's timeout, or from another port.

**Test.** `SwitchCachesTest.aPeerMayOpenAFlowWhoseReverseWasRevoked`, which is expected to fail.
