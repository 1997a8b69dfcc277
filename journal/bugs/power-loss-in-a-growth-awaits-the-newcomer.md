# After a loss of power in a growth, the members wait for a newcomer that never voted

Status: open

**Found by** reading [the fix that has every disk name a newcomer](member-misses-growth-to-four.md), which caused it.

**How it showed.** All three members had saved the newcomer's name, and lost power before the step. They then waited for that machine, which was gone.

**Cause.** The gate hears everyone who may have voted.

**Fix.** None is safe. Take a second run, in which the step was taken and a change was saved by two old members and the newcomer. Those two disks then go back to the moment before
the step, which the third never passed. The three disks hold the same bytes in both runs, and in the second the newcomer alone has the change. Two old disks of four must lose nothing, so they wait.
Spin loses an entry without the wait (`tools/model-check NEWCOMERS`).
The witnesses cannot end it: a change is also saved while they are all away, so the lack of a receipt proves nothing.

The wait is as short as that allows: from the saving of the name until a later term, which a leader begins a second after a growth is given up, and [before it removes the newcomer](removed-newcomer-stops-power-on.md).
An empty controller under the newcomer's name ends it, with nothing lost and no new history.

**Test.** `ReplacementTest.aNewcomerThatNeverVotedDoesNotHoldUpAStart`, which is expected to fail. It also checks that way out.
