# A machine that is rolled back with its memory can help to undo a change that a member in reach still has

Status: fixed

**Found by** an attempt to break [the proof of the limit on rollbacks](rolled-back-machine-votes-away-change.md).

**How it showed.** a and b saved a change while c was down. b's folder and note were put back, and no witness was in reach. a was restarted first, and then b and c.
In 10 runs of 10, b or c was elected and the change was gone. In the three that were looked into, a's log was overwritten and no member reported anything.
Those two had a tenth of a's election timeout. With half of it, and a link from b to a seen before the election, it was 2 of 3.

**Cause.** The proof has the member with the change down. Here it runs, but two votes of three are enough, and after its restart it does not know that its last entry was committed.
The guarantees assume only that some input controller in reach has the change. That is enough after a reboot, when the gate hears every member.

**The first fix.** Every majority that loses the change includes the machine that went back, and that machine needs new links. Each hello already says where its sender's log ends, also in 0.7.0.
So for 10 s after a hello, a member grants no vote to a log that is behind it, and counts none for such a log of its own (`RaftCalls.outranked`).
That holds only while the peer is heard, is a voter, is not refuted, and has an open gate or can get one. A log of an earlier era does not count.
A member's first hellos used to show an empty log, until its first tick. No message changed, and the model was left alone, since the rule only withholds votes.

| Option | Outcome |
| --- | --- |
| Ask each linked member before counting a vote | Not built. Each election would wait for a paused member |
| Compare committed ends | Not built. A restarted member does not know that its last entry was committed |
| Hold back only the candidate | Not built. A stale candidate's link may be older than the change |
| Give way for as long as the peer is heard | Not built. One with a hung disk, or without a majority in reach, would block elections for good |
| **Go by the hello, at both voter and candidate** | Nobody is asked, and an election over old links is as before |

The cost: a better log that cannot win delays an election by up to 10 s after its link was made.

**The second fix** closed the three cases that this left, but for two corners that were closed later: [a restarted leader](restarted-leader-forgets-that-it-resumed.md), and [a rebooted member with no witness](rebooted-member-without-a-witness-is-outvoted.md).

| Case | Now | Rejected |
| --- | --- | --- |
| The member with the change has rebooted, and cannot lead until a witness answers | Its answers to pings say so, and its 10 s begin only once the others reach a witness. The wait costs little: they reach no lower controller, so nothing could be installed | Letting it lead on the vote of a member that has not rebooted. That seems as safe, but breaks the plain rule for reboots. Fetching its entries needs a second way for entries to travel |
| The other two link and elect before its hello comes | A new link carries votes and entries only once each other voter has answered a ping or refused a dial that began after it, or for 500 ms has not (`VoterRollCall`). An election over old links still waits for nobody | Counting any frame as a sign of life. A resumed machine can find old ones in its buffers |
| The machine resumes as leader | A hello gives the digest of its log's last entry. A leader that lacks an entry of its own term steps down, and stands no more while that peer is linked (`ForgottenEntries`) | Only stepping down. What it has appended since makes its log the longer, so it would win again. Taking the hello for a receipt: the entry may never have been committed, and the log would then be in doubt for good |

The cost is up to two ticks for each new link, and 500 ms while another voter is silent.

A member that hangs for 10 s, or is silent for 500 ms, counts as down, which is [the limit](rolled-back-machine-votes-away-change.md). So does the loss while the machine that went back runs 0.7.0.
No test images a process's memory.

**A second reader found three faults** in the first form of this. The wait had no end if only the rebooted member reached no witness (`butNotForGoodIfOnlyTheOthersReachOne`).
A resumed leader ignored a hello of a later term, and could commit with the third member before the answer deposed it; it now steps down at that hello, which no test forces. The third is the restarted leader.

**Tests.** In `WitnessedTest`: `withNoWitnessTheMemberWithTheChangeIsEnough`, `theMemberWithTheChangeIsWaitedForUntilItHasHeardAWitness`, `overNewLinksASilentMemberIsGivenTimeToShowItsLog` and `aBetterLogThatCannotWinBlocksNoElectionForGood`.
The last was the expected failure, with a rebooted member. It asked for both an election within a minute and the change, and now has a hung member and asks for the election. `ForkedLogTest.aResumedLeadersLongerLogDoesNotWinAgainstAMemberInReach`.
A second reader compared the two forms, by reading. The old workload lives on in `theMemberWithTheChangeIsWaitedForUntilItHasHeardAWitness`, which is **stricter about the change, and weaker about time**: no test now demands an election while a rebooted member has the better log and nobody reaches a witness.
That wait has no end by design, and changes cannot even be saved during it. So the old form can neither pass nor stand as an expected failure. It asked for more than the guarantees, which let a failure cost time but no saved change.
`tools/mutants 1 giving-way-to-a-better-log waiting-for-a-rebooted-better-log calling-the-roll minding-forgotten-entries`.
