# With a very slow disk, the first change after a leader's crash can miss the 10 s

Status: open

**Found by** the tester of the input layer's core.

**How it showed.** With syncs of 400 ms, the first change after the leader's crash took 17 to 26 s, and four to six elections. One slow follower was enough.

**Cause.** A vote costs four syncs, and the candidate gave up after a time that followed only the gaps between pings.

**Fix.** `VoteTimer` ends no candidacy while a request for a vote is unanswered and none was refused. That needs no estimate of anybody's disk. A voter also saves the term and its vote together, which halves the syncs. And such a candidate grants no pre-vote; without that, one slow follower still cost two elections and up to 10.8 s.

**What is left.** With syncs of 400 ms on all members, three crashes cost 7.1 s each. With one follower at 600 ms, five of six cost 6.9 to 8.2 s. The sixth took two elections and 14.6 s, on cores that two emulators kept busy. It is unexplained, and has no test.

**Cost.** A voter that pauses just between its pre-vote and its vote can hold an election until its link closes, if no other vote decides it.

**Test.** `VoteTimerTest`.
