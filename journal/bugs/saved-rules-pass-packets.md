# Rules that `ovs-ctl restart` put back passed revoked packets, and gave a guest another's

Status: fixed

**Found by** the testers of faults on hypervisors, and by a reading of the first fix.

**How it showed.** Traffic that was revoked just after the rules were saved passed again. A guest that took another's number while the agent
was away got that port's packets.

**Cause.** Saved rules worked as soon as they were back. The first fix had the agent empty the map when it saw an older version. That was a race with
the end of the restoring, which it lost in 2 tries of 8, and a new agent knew no version at all.

**Fix.** Saved rules now fail closed. The agent's `SavedRulesLatch` leads every packet through an empty table, whose setting for a miss is "continue". Open vSwitch forgets
that setting at a restart, and `ovs-save` does not save it. The agent opens the latch only after it has checked the version and written the map.
The newest version is kept in a file for the next agent.

If the rules have not changed for a minute and no number has changed hands, the agent opens the latch before the rules are back, so the kernel's cache
still carries guests through a calm restart.

Not built: muting all ports at each restart, which is a race too. Nor holding `flow-restore-wait`, which is the whole host's.

**Test.** `SavedRulesTest`: `whatWasRevokedPassesNeitherWithoutAnAgentNorUnderTheNext`, `guestsGoOnWaitingUnderANewAgent` and
`aGuestThatTakesAnothersNumberWhileTheAgentIsAwayGetsNothingAndTheRestNeedNoController`, which fail without the fix.

**Cost.** After `ovs-ctl restart` guests wait for the agent, and their ports read as up meanwhile. If a change arrived in the middle, they wait for a controller too.
A packet that misses the datapath's cache takes three more look-ups. The bridge must allow OpenFlow 1.2, the last version with that setting; if its `protocols`
are listed, adding it ends its OpenFlow connections once.
