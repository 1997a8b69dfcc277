# A newcomer that never joined stopped the cluster at a later loss of power

Status: fixed

**Found by** the tester of the log's fixes.

**How it showed.** The newcomer died as it was added, and a follower crashed then too. The others gave it up. When all three later booted, they waited for it for good.

**Cause.** The follower still had [its name](member-misses-growth-to-four.md), and the gate waited for whoever any report named.

**Fix.** A report gives the term of its growth. A newcomer is not awaited if a whole disk has reached a later term and no longer awaits it.
If the power fails before any member has seen the outcome, they still wait: start an empty controller under that name.

**Test.** `ReplacementTest.aNewcomerThatOnlyAnEarlierTermAwaitsDoesNotHoldUpAStart`.
