# With slow disks, a leader's crash costs up to a minute

Status: fixed

**Found by** the tester of the input layer's core.

**How it showed.** With syncs of 400 ms, the first change after the leader's crash took 17 to 26 s, and four to six elections. One slow follower was enough.

**Cause.** A vote costs four syncs, and the candidate gave up after a time that followed only the gaps between pings.

**Fix.** `VoteTimer` ends no candidacy while a request for a vote is unanswered and none was refused. That needs no estimate of anybody's disk. A voter also saves the term and its vote together, which halves the syncs. And such a candidate grants no pre-vote; without that, one slow follower still cost two elections and up to 10.8 s.

**Cost.** A voter that pauses just between its pre-vote and its vote can hold an election until its link closes, if no other vote decides it.

**Test.** `VoteTimerTest`.
