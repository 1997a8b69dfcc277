# After an `ovs-ctl restart` that no agent saw, guests wait for a controller

Status: open

**Found by** a review of tests that fixes had loosened.

**How it showed.** With the agent and all controllers down, the switch restarted with its saved rules. Under the next agent no guest could connect. In 0.5.0 they could.

**Cause.** That agent [seals rules that may lack a revocation](unwitnessed-restart-undoes-revocation.md).

**Fix.** None yet. Take two runs in which the agent dies, the rules are saved, and the switch restarts with no controller left. In one, a revocation is installed after the saving.
Today's controllers write nothing that outlasts `ovs-vswitchd`, so the next agent finds the same rules, database and notes in both. If it lets packets pass in one, it lets revoked ones pass in the other.

This once stood as a proof that no fix exists. A second reading broke it: a bundle can send a frame to a device of the host, whose counter outlasts the switch.
The next agent could then tell that nothing was installed since the last one read the version.

**Tried.** `experiments/switch-alone/marked_bundle.py` does so on a bare Open vSwitch 3.1:

| Confirmed bundles that the counter tells of | User space | Kernel |
| --- | --- | --- |
| of 1,500, after the switch was killed | 1,500 | 1,500 |
| of 20, while another port has a long `tc` queue | 0 | 20 |

The switch confirms a bundle whose frame it has lost, and a lost mark would let revoked packets pass. So this is unsafe in user space.
On the kernel it may work. It would add a frame to every bundle, and help only if nothing changed while the agent was down. There was no time to build that.

**Test.** `SavedRulesTest.aGuestThatTakesAnothersNumberWhileTheAgentIsAwayGetsNothingAndTheRestNeedNoController` is the test of 0.5.0, and is expected to fail.
