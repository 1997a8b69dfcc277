# A fragment that was cut for an unfiltered port was counted whole and in pieces

Status: fixed

**Found by** the developer of the counters, by reading.

**How it showed.** The port's received packets and bytes were too high, if it was on the switch that measured them.

**Cause.** Open vSwitch credits a measured packet to the rules of both outcomes, up to the next visit to the tracker. An unfiltered port's fragments make none.

**Fix.** Its pieces carry a flag, and are not counted again. So it counts once, as it was before it was cut.

**Test.** `GatewayTest.aFragmentThatIsCutForAnUnfilteredPortCountsOnce`.
