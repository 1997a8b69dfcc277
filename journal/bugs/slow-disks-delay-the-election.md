# With a very slow disk, the first change after a leader's crash can miss the 10 s

Status: open

**Found by** the tester of the input layer's core.

**How it showed.** With syncs of 400 ms, the first change after the leader's crash took 17 to 26 s, and four to six elections. One slow follower was enough.

**Cause.** A vote costs four syncs, and the candidate gave up after a time that followed only the gaps between pings.

**Fix.** `VoteTimer` ends no candidacy while a request for a vote is unanswered and none was refused. That needs no estimate of anybody's disk. A voter also saves the term and its vote together, which halves the syncs. And such a candidate grants no pre-vote; without that, one slow follower still cost two elections and up to 10.8 s.

**What is left.** With syncs of 400 ms on all members, three crashes cost 7.1 s each. With one follower at 600 ms, five of six cost 6.9 to 8.2 s. The sixth took two elections and 14.6 s, on cores that two emulators kept busy. Twenty more took 6.7 to 9.2 s, but for one with two elections and 10.0 s, again on busy cores.

By reading, the second election is a split vote. Of two members whose pre-votes cross, one holds back for 50 ms, and on a busy machine the answer comes later than that. It is now ignored however late it comes.
That holds once in a term, since a member that cannot win would otherwise keep the other from standing. So a second crossing can still split the vote. One election and one installed change already take 11 to 15 syncs in a row.

**Cost.** A voter that pauses just between its pre-vote and its vote can hold an election until its link closes, if no other vote decides it.

**Test.** `VoteTimerTest` and `PreVoteOrderTest`, whose `onlyOneStandsAtASecondCrossingToo` is expected to fail.
