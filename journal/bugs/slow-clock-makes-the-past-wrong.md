# One change under a slow clock made reads by time wrong

Status: fixed

**Found by** a tester of clocks and outages, in 0.8.0.

**How it showed.** The leader's clock was an hour behind for one change. Every time in that hour then gave the state after that change, and a revert to one restored nothing and exited with 0.

**Cause.** A time stood for the last group that was no later, whatever came before that group.

**Fix.** A time over which the groups' times went back is a 409, which names the groups that it may mean. `GroupTimes` has those spans. A span that ends in the future, and whose cause is older than the member's past, is ignored, or one clock that was a year ahead would end reads by time for a year.

**Test.** `PastTrailTest.aTimeOverWhichAClockWentBackIsRefused`, and `aTimeStandsOnlyForAGroupThatPartsTheEarlierFromTheLater`.

**Wrong guesses.** Choosing between the groups. The first is right after a clock that was behind, and the last after one that was ahead. The one whose neighbours lie closest is wrong if the slow clock saved two changes in a quiet cluster.
