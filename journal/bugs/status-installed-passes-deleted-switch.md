# The status's `installed` passed a group that waited for a deleted switch

Status: fixed

**Found by** the tester of the core.

**How it showed** A dead switch was deleted. The group rightly read `installed: false`, while the status said that every switch had confirmed it.

**Cause** The status showed admission's figure, which leaves deleted switches out.

**Fix** The status, the gauge and the figure that is remembered across a restart count deleted switches, until they are emptied or forgotten.
One whose address another datapath has taken holds up no change, and so does not count.

**Test** `DutiesTest.theStatusPassesNoGroupThatWaitsForADeletedSwitchUntilThatIsGone`, which fails without the fix.

**Cost** Deleting a dead switch no longer lets the figure move on. `tern forget` does.
