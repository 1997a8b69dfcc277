# A large ping to the gateway failed under a rule with an ICMP type

Status: fixed

**Found by** the tester of packets.

**How it showed.** With `icmp_type: 8`, a fragmented ping got no answer.

**Cause.** Later fragments have no type, and were judged as type 0.

**Fix.** They are judged as an echo request's. They go only back to their sender.

**Test.** `GuestsTest.aRuleNamesAnIcmpType`. It fails without the fix.
