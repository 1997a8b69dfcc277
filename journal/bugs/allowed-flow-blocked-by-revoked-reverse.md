# An allowed flow stays blocked after its reverse was revoked

Status: open

**Found by** the tester of packets.

**How it showed.** Two peers talk UDP from and to one fixed port. The right of the one that spoke first is revoked. The other may still open the flow,
but none of its datagrams passed for as long as it kept sending.

**Cause.** Its datagrams count as replies of the revoked connection, and each renews the entry, even though it is dropped.

**Fix.** For a revoked ingress rule, between two guests. A refused reply of UDP between equal ports, or of GRE or ESP, is tried as a first packet, and
both switches then learn the new roles from the claims. Only refused packets have their ports compared, so no other verdict is cached by port.

**What is left.** If the opener's egress rule was revoked, the other end's switch sees nothing wrong with its replies. It would have to try every reply
both ways and say so in a fifth claim, and the two bits are used up. A flow with the outside stays blocked too: the outside allows everything, so with the
usual egress rule no revocation would ever end it. Both open once the two ends have been silent for the tracker's timeout, or from another port.

**Rejected.** Trying any refused reply as a first packet lets every UDP session outlive its revocation, if its server may send out and its client lets
all in. Letting the entry expire needs a look-up that does not renew it, and `other_conn_update` in Open vSwitch's `lib/conntrack-other.c` always does.

**Test.** `SwitchCachesTest.aPeerMayOpenAFlowWhoseReverseWasRevoked` fails without the fix. `aRevokedFlowBetweenEqualPortsNeedsBothRulesOfItsReverse`
tries it for leaks. `aPeerMayOpenAFlowWhoseOpenerMayNoLongerSend` is expected to fail.
