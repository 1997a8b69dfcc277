# A loss of power in a replacement still stops the cluster if neither end's disk names the other

Status: open

**Found by** the tester of [the fix for the usual case](power-loss-in-a-replacement-stops-the-cluster.md).

**How it showed.** The member that left had been down, and the power failed before the newcomer had saved the log. All four started, and those two waited for each other. With 1,500 entries in the log it did not show.

**Cause.** A member dials only those that its own disk names, but the gate waits for those that any disk names.

**Fix.** None was built. Dialing whomever a peer's disk names should close it. That also gives every newcomer a link to the leaver, and so changes which replacements are refused.
Restarting the newcomer with a file that names all four ends the wait, with nothing lost.

**Test.** `ReplacementTest.theEndsOfAReplacementMeetThoughNeitherDiskNamesTheOther`, which is expected to fail.
