# A guest's ARP replies shut another tenant's router out of the agent

Status: fixed

**Found by** a tester of packets.

**How it showed.** A provider guest sent 20,000 honest ARP replies a second to another tenant's router. That then reached 3 to 9 of 25 machines that it had not called before.

**Cause.** Each reply was charged to the address that it went to, and the rule that shut that out matched all its questions.

**Fix.** Replies, advertisements and solicitations are charged to their sender's MAC first, at 500 a second. What passes is charged to an allowance ten times as large, apart from the address's own questions. That bounds a machine that forges MACs, which can still hold up one address's new neighbours. It replaces the special case for gateways' solicitations.

**Test.** `QuestionLimitsTest`.
