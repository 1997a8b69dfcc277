# Revoked replies started again in fragments, once the opener had migrated

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** No port had an egress rule any more, and large replies still reached a guest that let everything in.

**Cause.** A fragment's claim to be a reply is not believed, so the opener's new switch judged it as a first packet, by the ingress rules alone. The
sender's switch had passed it as a reply, so nobody looked at an egress rule.

**Fix.** It must pass both ways there.

**Test.** `SwitchCachesTest.aReplyInFragmentsNeedsTheOpenersRuleThoughItsSwitchHasForgotten`. It fails without the fix.
