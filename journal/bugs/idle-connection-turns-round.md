# An idle TCP connection was turned round when both switches had forgotten it

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** The groups allowed both directions, both switches forgot, and the server spoke first. Revoking the server's ingress rule then left the
connection open, and revoking the client's ended it.

**Cause.** The receiver's switch took whoever spoke first for the opener.

**Fix.** Where both readings are allowed, a segment in the middle of a connection that goes from a port below 32768 to a higher one counts as a reply.
It must still pass as a first packet too, so nothing gets in that did not before.

**Since then.** That was a guess, and wrong for a client on a low port of a server on a high one. Such a connection now [needs the rules for both directions](revocation-goes-by-a-guess.md).
So revoking the server's rule ends it, but [so does revoking the client's](connection-stalls-when-both-ends-forget.md) again.

**Test.** `SwitchCachesTest.aServerThatSpeaksFirstAfterBothSwitchesHaveForgottenStillNeedsItsIngressRule`.
