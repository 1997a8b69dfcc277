# A leader that is loading a large snapshot can hand over needlessly

Status: fixed

**Found by** a run of [the region](../region.md).

**How it showed.** The leader twice asked another member to lead, as one that had stopped applying.

**Cause.** The lead goes only to a member that is not held up. A follower that was loading too said that it was not, since its leader had committed nothing for it to apply.

**Fix.** A member that is loading its snapshot says that it is held up. A leader that loads still hands over to one that has loaded. The region was not run again.

**Test.** `StallDetectorTest.aMemberThatIsLoadingItsSnapshotIsNoHeir`.
