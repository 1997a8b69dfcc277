# Near its limit of checks, a hypervisor saves sound members as down

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** With 4,032 checks on a user-space switch, up to 91 sound members were down, in 40 of 45 seconds.

**Cause.** A tenth of all checks began at once. That overflowed the switch's socket, and TCP's retry came after the round.

**Fix.** A hundredth begin at once.

**Cost.** A hypervisor with checks wakes 100 times a second.

**Test.** `MemberProbeTest.aHypervisorsChecksBeginAFewDozenAtATime`.
