# After an `ovs-ctl restart` that no agent saw, guests wait for a controller

Status: open

**Found by** a review of tests that fixes had loosened.

**How it showed.** With the agent and all controllers down, the switch restarted with its saved rules. Under the next agent no guest could connect. In 0.5.0 they could.

**Cause.** That agent [seals rules that may lack a revocation](unwitnessed-restart-undoes-revocation.md).

**Fix.** None keeps both promises. Take two runs in which the agent dies, the rules are saved, and the switch restarts with no controller left. In one, a revocation is installed after the saving.
Controllers write nothing that outlasts `ovs-vswitchd`, so the next agent finds the same rules, database and notes in both. If it lets packets pass in one, it lets revoked ones pass in the other.
Only a switch that installs nothing while its agent is down would avoid that, and would so put off every revocation.

**Test.** `SavedRulesTest.aGuestThatTakesAnothersNumberWhileTheAgentIsAwayGetsNothingAndTheRestNeedNoController` is the test of 0.5.0, and is expected to fail.
