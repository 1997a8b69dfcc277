# `ovs-ctl restart` undoes a change that arrived after it saved the rules

Status: open

**Found by** the testers of faults on hypervisors.

**How it showed.** A port that was disabled in that moment got traffic again, until a controller returned.

**Cause.** `ovs-ctl` dumps the rules, restarts the daemons, and puts the dump back. The dump is a read like any other, so nothing can hold changes
back after it. Controllers are shut out until the rules are back (`bridge_configure_remotes`).

**Fix.** The older rules [pass no packet](saved-rules-pass-packets.md), if an agent saw the change. Two things are left. The table itself still goes back.
And if no agent ran from the change until the restart, the next one takes the saved rules for the newest, until a controller reconnects. Only a controller
could tell it otherwise. Waiting for one, or making rules that cannot be saved, would end the promise that this restart needs no controller.

That holds too for waiting only where the agent was away. Take two restarts with no agent and no controller, one with a revocation after the dump and one without. A controller writes only rules,
and those end with the daemon, so the next agent finds the same rules, database and notes after both. It must stop the guests in both or in neither, and the second is
`SavedRulesTest.aGuestThatTakesAnothersNumberWhileTheAgentIsAwayGetsNothingAndTheRestNeedNoController`.

**Test.** `SavedRulesTest.theTableDoesNotGoBack` and `aRevocationThatNoAgentSawIsNotUndone` are expected to fail.
