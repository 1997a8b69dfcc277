# A prefix that changes while the agent is away stays preferred

Status: fixed

**Found by** the tester of packets.

**How it showed.** A guest was still dark 75 s after it had heard of its new prefix.

**Cause.** Only the agent's memory knew the former one.

**Fix.** `GuestNotes` leaves them for the next agent, and keeps them while a port has no rules.

**Cost.** One small file.

**Test.** `AdvertiserTest.theNextAgentEndsAPrefixThatChangedMeanwhile`.
