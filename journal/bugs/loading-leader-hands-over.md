# A leader that is loading a large snapshot can hand over needlessly

Status: open

**Found by** a run of [the region](../region.md).

**How it showed.** The leader twice asked another member to lead, as one that had stopped applying.

**Cause.** By reading: `Stall` counts the wait for a snapshot as no progress.

**Fix.** None was tried. It costs an election, and goes only to a member that is applying.

**Test.** None.
