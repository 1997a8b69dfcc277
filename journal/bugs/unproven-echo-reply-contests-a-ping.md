# An echo reply that nobody vouches for makes a running ping need an ingress rule

Status: fixed

**Found by** the packet model, in round 128 of seed 9102. Its conversation 121223 fails alone too.

**How it showed.** A guest with rules for both directions pinged an unfiltered port, whose switch forgot the request before the reply. The guest then lost its ingress rule, and got no more replies with that ping's id.

**Cause.** The client's switch had only sent, and takes an unvouched answer for a [contest](unanswered-flow-outlives-its-rule.md). But an echo reply can open nothing.

**Fix.** A whole echo request makes its sender's switch sure, as a SYN does (`Roles.echoRequests`).

**Test.** `OpenersTest.aPingNeedsNoIngressRuleAfterItsServersSwitchHasForgottenIt`. The packet model no longer excuses it.
