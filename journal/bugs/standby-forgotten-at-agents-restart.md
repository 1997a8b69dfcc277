# After an agent restarted, a standby port also got a shared address's packets

Status: fixed

**Found by** the authors, who listed it as a limit.

**How it showed.** It lasted until the next announcement, which keepalived by default never sends.

**Cause.** A new agent could not know whether the port had announced the address meanwhile.

**Fix.** The switch keeps count. A port that stands by has a rule that matches only its own announcements. If that has counted none, in the same
run of the switch, the next agent lets the port stand by. Believing the old claim with no such proof was tried first, and
[left a new holder dark](failover-while-agent-is-down-stays-dark.md).

**Test.** `AgentMemoryTest.aPortStandsByThroughARestartOfTheAgentThatItSharesWithTheOwner`, which was an expected failure.
`aTakeoverThatNoAgentHeardOutlastsARestartWithSavedRules` shows that restored counts prove nothing.

**Cost.** One more rule for each standby port, and one run of `ovs-ofctl` when the agent connects.
