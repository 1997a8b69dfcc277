# An idle TCP connection was turned round when both switches had forgotten it

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** The groups allowed both directions, both switches forgot, and the server spoke first. Revoking the server's ingress rule then left the
connection open, and revoking the client's ended it.

**Cause.** The receiver's switch took whoever spoke first for the opener.

**Fix.** Where both readings are allowed, a segment in the middle of a connection that goes from a port below 32768 to a higher one counts as a reply.
It must still pass as a first packet too, so nothing gets in that did not before.

**What is left.** It is a guess. Other pairs of ports, and UDP, still go by who speaks first, and a client on a low port of a server on a high one is
now guessed wrongly. See [revocation-goes-by-a-guess](revocation-goes-by-a-guess.md).

**Test.** `SwitchCachesTest.aServerThatSpeaksFirstAfterBothSwitchesHaveForgottenStaysTheServer`. It fails without the fix.
