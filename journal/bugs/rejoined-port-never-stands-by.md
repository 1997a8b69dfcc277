# A former owner got a shared address's packets beside the new one, for good

Status: fixed

**Found by** the tester of clients. The authors had listed the other cases as a limit.

**How it showed.** A port gave up its pair or was disabled, another announced the address, and the first came back. Both then got the packets. So they did if
the former owner's agent or switch had been away. A guest that announced while its switch had no rules got none, nor did one that no agent had heard and that then migrated.

**Cause.** A guest says once that it has an address, and never that it has given it up. On a physical network the next ARP request would ask it again, but
here the switch answers that. Letting the later claim win was tried twice, and [darkened a master](switch-restart-darkens-shared-address.md) whose backup had stepped back in silence.

**Fix.** Agents ask the guests, with ARP probes, where an announcement may have been missed. An owner yields to another's claim only after 2 s of silence from its
guest. A port whose guest answers takes over only from an owner whose guest is silent. The rules hand a copy of each probe back, so under 0.4.0's rules no guest seems silent.

**Test.** `SharersTest.anOwnerYieldsToAnAnnouncementThatCameWhileOnlyItsAgentWasAway` is back as it first was. The tests in which a master must keep its address now
let its guest answer, as keepalived's does. In `AgentMemoryTest`: `aFormerOwnerStandsByAfterATakeoverThatNoAgentHeard`, `aPortGetsAnAddressThatItAnnouncedWhileItsSwitchHadNoRules`
and `aHolderThatNoAgentHeardOrTalliedKeepsTheAddressWhereItMigratesTo`.

**Cost.** Two base rules. A guest that lists the address gets a probe a second for 30 s after its port joins or moves, or its switch restarts. An owner whose guest
answers no probe loses the address to a later announcement, even if that guest has stepped back. [One case is left](unheard-announcement-is-not-followed.md).
