# Past a full cursor, an input controller that has restarted tells second events again

Status: open

**Found by** the author of [the fix for running members](sweep-repeats-second-events.md), at its limit.

**How it showed.** 14,000 changes of up to three tenants each waited for two paused switches. One returned, and a follower got its 7,000 events from one member. Another member restarted, and then told 1,993 of them again. None was early or missing.
The tester of that fix also saw repeats with no restart, after several hold-ups: about 1,300 of 31,500. No test shows that.

**Cause.** A sweep knows what was told by the dates at which the log recorded changes as installed. They are in memory only, and a member also forgets them after 262,144 records. One that lacks them can only repeat the stretch or risk leaving an event out.

**Fix.** None. Having every member keep dates from the hold-up's start was built, and does not help after this restart.
The dates would have to be saved with the recent groups, and last as long as the history. That was not built. To rebuild them from the log's commands alone would be wrong: a span that is recorded twice would get a later date than at other members, and an event could be left out.
The sweeps stay, since an event that waits for another tenant's dead switch is worse. Past 100 tenants, 0.6.0 also told changes again.

**Test.** `EventFeedTest.withThatSetFullNoSecondEventComesAgainFromAMemberThatRestarted`, which is expected to fail.
