# A member that failed just as the cluster grew to four did not know the new one

Status: fixed

**Found by** the tester of the log's fixes.

**How it showed.** c failed between [the leader's check](old-files-drop-new-members.md) and the entry that added d. A change was saved by a, b and d.
Then a and b lost their disks, and started with the old cluster file. The three went on without d, in a new history, and without the change.

**Cause.** Nothing on those three machines names d.

**Fix.** `JoiningMembers`: the leader takes the step only once every member has saved the new name in a file beside its log. The gate waits for
such a machine as for a voter. The name goes when the log on that disk shows the outcome: the entry that ends the change, or an applied entry of a later
term. A leader whose growth was given up hands over, so that no later recovery waits for a machine that never joined.

JRaft's learners were rejected: a learner's replicator does not count its acknowledgements, and older releases would lead with it.

A member of an older release saves no name, and is checked as before. A member that was removed misses every later growth. That shows only if it is
started again, and the emptied members still have the file from before its removal, both against the manual.

**Test.** `ReplacementTest.aMemberThatFailsAsTheClusterGrowsDoesNotForgetTheNewOne` and `nobodyWaitsForANewcomerThatWasGivenUpOrRemoved`
(`tools/mutants 1 naming-newcomers ending-a-growth`). Spin loses an entry without the name (`tools/model-check four-growing NEWCOMERS`).

**Cost.** Two small synced writes at each member for each newcomer, and one election after a growth that was given up. A field in the roster and
in the gate's report, which older releases ignore.
