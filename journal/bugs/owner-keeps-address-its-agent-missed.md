# An owner that kept a shared address configured never yielded to an announcement that its agent had missed

Status: fixed

**Found by** the tester of clients, as one case of [an open bug](unheard-announcement-is-not-followed.md).

**How it showed.** Both guests got the packets until the next announcement. Where the former owner's guest had given the address up, that lasted up to about 3 s, and a test with that limit failed in one run of two.

**Cause.** Both guests answer a probe, and the next agent could not tell which had announced last. It also sent its first claims up to a second late.

**Fix.** The switch counts announcements for an owner too: its own, and the others'. Each that the agent hears sets both to 0. An owner with none of its own and any of another's
yields to the next claim, unless only its own guest answers. The counts are read a second after the agent connects, since the datapath reports them late. A new agent claims at once.

At first an owner's own count could stay above 0, and it then never yielded: nothing reset it after an absence, and the datapath can credit an announcement to the rule that replaced its tally.
The tester of the fix found that. Both counts now start again after they were read, and once more a second after each announcement.

**Test.** `AgentMemoryTest.aFormerOwnerThatKeepsTheAddressStandsByAfterATakeoverThatItsAgentMissed` was expected to fail until then. `anOwnerThatTookItsAddressBackWhileItsAgentWasAwayKeepsIt` has the
other order, and `aFormerOwnerStandsByAfterATakeoverThatNoAgentHeard` has its 3 s again. `anAddressFollowsOneTakeoverAfterAnotherThatTheAgentMissed` has the stale count.

**Cost.** Two more rules of the agent's for each owner, written anew at each announcement.
