# A missed announcement is not followed if both guests keep the shared address

Status: open

**Found by** the tester of clients, and while mending [the standby's memory](standby-forgotten-at-agents-restart.md).

**How it showed.** Both guests have the address configured, and only announcements choose between them. If the former owner's agent or switch missed the last one,
that port gets the packets as well as the new one. If the announcing guest's own switch had no rules, its port goes on standing by. That lasts until the next announcement.
All these ports list the address, so nothing crosses tenants.

**Cause.** Both guests answer when they are asked. So do keepalived's master and backup just after a partition, and there the later announcer is the one that steps back.

**Fix.** [Asking the guests](rejoined-port-never-stands-by.md) mended this for guests that give the address up, as with keepalived. Letting the later claim win was tried twice, and
[darkened a master](switch-restart-darkens-shared-address.md). An announcement that met no rules leaves no trace at all, so a guest that answers no probe must repeat it too.

**Test.** `AgentMemoryTest.aFormerOwnerThatKeepsTheAddressStandsByAfterATakeoverThatNoAgentHeard` is expected to fail.
