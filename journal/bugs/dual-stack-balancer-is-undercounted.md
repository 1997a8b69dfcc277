# The limits counted too few rules for a balancer with IPv6

Status: fixed

**Found by** a variant of `IncrementalCompilerTest` that draws floods, with seed 1, in a tenant that had none.

**How it showed.** A tenant with two dual-stack balancers of two members had 180 rules, and `RuleEstimate` allowed for 179.

**Cause.** Beside a member, a balancer has up to `1 + 2 × families × (1 + listeners)` rules. `RuleEstimate.perSeat` counts `1 + 4 × listeners`.
So it was 4 short with both families, and 2 short in IPv4 with no listener. Other resources' spare mostly hid that.

**Fix.** Stored logs were accepted by the old figure, so the rest is among the estimate's later counts (`laterPerSeat`). From level 9 on, the limits for a switch, a tenant and a change count it.

**Test.** `RuleBoundsTest.theEstimateCountsABalancersRulesBesideItsMembers`, and two cases of `RulesOnASwitchTest`.
