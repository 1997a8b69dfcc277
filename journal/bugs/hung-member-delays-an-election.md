# An election waits up to 10 s for a member with the longest log that hangs

Status: open

**Found by** the author of [the rule that causes it](reachable-member-is-outvoted-by-a-rollback.md).

**How it shows.** A member links anew, shows the longest log, answers pings, and cannot lead, as with a hung disk. The others elect nobody for 10 s, so a change that waits can be late.

**Cause.** The others cannot know that neither of them was rolled back, and so give that log time to win. A shorter time would give up saved changes to a slow start.

After that it counts as down. What only it has of a rolled-back machine's changes is then out of reach, which is [the limit](rolled-back-machine-votes-away-change.md).
A member that has only rebooted, and reaches no witness, [no longer runs out of that time](rebooted-member-without-a-witness-is-outvoted.md).

**Test.** `WitnessedTest.aBetterLogThatCannotWinBlocksNoElectionForGood` shows that the wait ends, and `butNotForGoodIfOnlyTheOthersReachOne` does so after a reboot. None times it.
