# A shared address does not follow an announcement that an agent missed

Status: open

**Found by** the tester of clients, and while mending [the standby's memory](standby-forgotten-at-agents-restart.md).

**How it showed.** If the former owner's agent or switch was away, that port gets the packets as well as the new one. So does a standby port on the owner's
hypervisor after Open vSwitch restarts. If the announcing guest's own switch had no rules, the announcement is lost, and the port goes on standing by.
Each lasts until the next announcement. All these ports list the address, so nothing crosses tenants.

**Cause.** A guest says once that it has an address, and never that it has given it up. On a physical network the next ARP request would ask it again,
but here the switch answers that.

**Fix.** None. Letting the later claim win was tried twice, and [darkened a master](switch-restart-darkens-shared-address.md) whose backup had stepped back in silence.
Asking the guests needs rules that pass their answers to the agent. A guest that repeats its announcement, as with keepalived's `garp_master_refresh`, mends all three cases.

**Test.** `AgentMemoryTest.aFormerOwnerStandsByAfterATakeoverThatNoAgentHeard` and `aPortGetsAnAddressThatItAnnouncedWhileItsSwitchHadNoRules` are expected to fail.
