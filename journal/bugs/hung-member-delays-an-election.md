# An election waits up to 10 s for a member with the longest log that hangs

Status: open

**Found by** the author of [the rule that causes it](reachable-member-is-outvoted-by-a-rollback.md).

**How it shows.** A member links anew, shows the longest log, answers pings, and cannot lead, as with a hung disk. The others elect nobody for 10 s, so a change that waits can be late.

**Cause.** The others cannot know that neither of them was rolled back, and so give that log time to win. A shorter time would give up saved changes to a slow start.

After that it counts as down. What only it has of a rolled-back machine's changes is then out of reach, which is [the limit](rolled-back-machine-votes-away-change.md).
A member that has only rebooted, and reaches no witness, [no longer runs out of that time](rebooted-member-without-a-witness-is-outvoted.md).

**Tried in the model.** `experiments/hung-member.patch` adds the rule to the model of the gate: three members, no witness, and one follower that is rolled back with its memory.

| Rule | The model checker |
| --- | --- |
| Give way to any better log, as now but with no end | Nothing is lost, in 1,908,556 states |
| Do not wait for a member that says its disk hangs | **A saved entry is lost,** after 6,165 states. Its disk may have the only copy |
| Do not wait for a leader that has committed nothing which the candidate lacks | Nothing is lost, in 1,923,580 states |

The third was not built. It needs a new field in the hello, and was not checked for five members. It also helps only a member that has led since its start, and not one that has restarted, as in the test.
For that one, the others hold the same bytes whether or not one of them was rolled back, so any shorter wait gives up the change in the case where one was.

**Test.** `WitnessedTest.aBetterLogThatCannotWinBlocksNoElectionForGood` shows that the wait ends, and `butNotForGoodIfOnlyTheOthersReachOne` does so after a reboot. `norForAsLongAsAChangeMayTake` times it, and is expected to fail.
