# A member that spoke first after a migration lost its UDP client

Status: fixed

**Found by** the tester of packets.

**How it showed.** 0 of 50 datagrams passed either way.

**Cause.** The answer's direct copy drew a "port unreachable". That made the member's switch sure that the member had opened the flow, so it refused the client.

**Fix.** No ICMP error settles a guess. And a balanced request [has a mark of its own](removed-members-flow-resumes.md), so no direct flow's entry stands in its way.

**Test.** `BalancerTest.aMemberThatHasForgottenAndIsToldOffKeepsItsClient`, which fails without the fix.
