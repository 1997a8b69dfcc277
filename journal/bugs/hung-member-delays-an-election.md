# An election waits up to 10 s for a member with the longest log that hangs

Status: open

**Found by** the author of [the rule that causes it](reachable-member-is-outvoted-by-a-rollback.md).

**How it shows.** A member links anew, shows the longest log, answers pings, and cannot lead, as with a hung disk. The others elect nobody for 10 s, so a change that waits can be late.

**Cause.** The others cannot know that neither of them was rolled back, and so give that log time to win. A shorter time would give up saved changes to a slow start.

The same 10 s hold for a member that has rebooted and reaches no witness, while the others reach one. If one of those was rolled back with its memory, and that witness lacks the receipt, the change is then lost.
A wait with no end was built first, and stopped a sound cluster for good after a loss of power. Letting the others' word on their witness clear the rebooted member was not built.

**Test.** `WitnessedTest.butNotForGoodIfOnlyTheOthersReachOne` shows that second wait. `WitnessedTest.aBetterLogThatCannotWinBlocksNoElectionForGood` shows that the wait ends. None times it.
