# Past a full cursor, an input controller that has restarted tells second events again

Status: fixed

**Found by** the author of [the fix for running members](sweep-repeats-second-events.md), at its limit.

**How it showed.** 14,000 changes of up to three tenants each waited for two paused switches. One returned, and a follower got its 7,000 events from one member. Another member restarted, and then told 1,993 of them again. None was early or missing.
The tester of that fix also saw repeats with no restart, after several hold-ups: about 1,300 of 31,500. No test shows that.

**Cause.** A sweep knows what was told by the dates at which the log recorded changes as installed. They are in memory only, and a member also forgets them after 262,144 records. One that lacks them can only repeat the stretch or risk leaving an event out.

**Fix.** Every member [keeps the dates](../order-of-installation.md) for as long as the changes are in its history, and saves them with the recent groups. A date now rests only on records that follow the change, so no earlier state is needed to make it.
Having every member keep dates from the hold-up's start was built first, and did not help after a restart.
A member whose files have a gap knows that, and answers 410.

**Test.** `AppliedStateTest.aMemberThatNobodyAskedHasTheDatesAlsoAfterARestart`, and `EventFeedTest.noSecondEventComesAgainFromAMemberThatRestarted`, which was expected to fail.
