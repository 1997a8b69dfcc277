# Both places of a shard went to new nodes that reached no switch

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** Two chassis controllers were added on machines that the hypervisors' firewall kept out. Half of the switches got no change for 26 s or more.

**Cause.** An heir dials no switch. The second place moved before the first newcomer's dials had failed. And beside a stalled twin, the one node that worked was replaced by an untried heir.

**Fix.** A leaver that reaches switches yields only to a twin that does too, or that has had 5 s to say that it cannot. Beside a stalled twin it stays, unless it is drained. Newcomers that reach some switches and miss others are still not told from sound ones.

**Test.** `PlannerTest.newChassisNodesThatReachNoSwitchNeverGetBothPlacesOfAShard`.
