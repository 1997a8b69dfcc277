# A base rule read back as another, so every real switch's table was repaired at each audit

Status: fixed

**Found by** `TearingTest` and `RealSwitchFaultTest`, before any release had the rule.

**Cause.** The rule for a portless flow of a former owner matched `ct_tp_src=0,ct_tp_dst=0` and no protocol. Open vSwitch leaves those out of a dump unless `ct_nw_proto` is matched too.
The simulated switch does not, so only tests that read a real table saw it.

**Fix.** The ports are copied into a register, which the table `ORPHAN` matches.

**Test.** Those two, which failed, and `RuleBoundsTest.noRuleMatchesAConnectionsPortsWithoutItsProtocol`.
