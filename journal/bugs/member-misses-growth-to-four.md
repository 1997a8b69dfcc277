# A member that fails just as the cluster grows to four does not know the new one

Status: open

**Found by** the tester of the log's fixes.

**How it showed.** c failed between [the leader's check](old-files-drop-new-members.md) and the entry that added d. A change was saved by a, b and d.
Then a and b lost their disks, and started with the old cluster file. The three went on without d, in a new history, and without the change.

**Cause.** Nothing on those three machines names d.

**Fix.** None. No check before the entry closes the moment after it. Each old disk would have to name d before d votes. That takes a step in
which d is in the log without a vote, and the gate, its model and older releases know no such members. Writing the name beside the log was
considered, but a growth that is given up would then make every later recovery wait for a machine that never joined.

A member that was removed also misses every later growth. That shows only if it is started again, and the emptied members still have the file
from before its removal, both against the manual.

The same faults lose the same change if the cluster does not grow at all, so the growth makes nothing less safe. The loss is noticed, and d's
disk still has the change.

**Test.** `ReplacementTest.aMemberThatFailsAsTheClusterGrowsDoesNotForgetTheNewOne`, which is expected to fail.
