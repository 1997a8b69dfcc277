# A machine that is rolled back with its memory can help to undo a change that a member in reach still has

Status: open

**Found by** an attempt to break [the proof of the limit on rollbacks](rolled-back-machine-votes-away-change.md).

**How it showed.** a and b saved a change while c was down. b's folder and note were put back, and no witness was in reach. a was restarted first, and then b and c.
In 10 runs of 10, b or c was elected and the change was gone. In the three that were looked into, a's log was overwritten and no member reported anything.
Those two had a tenth of a's election timeout. With half of it, and a link from b to a seen before the election, it was 2 of 3.

**Cause.** The proof has the member with the change down. Here it runs, but two votes of three are enough, and after its restart it does not know that its last entry was committed.
The guarantees assume only that some input controller in reach has the change. That is enough after a reboot, when the gate hears every member.

**The part that is fixed.** Every majority that loses the change includes the machine that went back, and that machine needs new links. Each hello already says where its sender's log ends, also in 0.7.0.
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

**What is left.** Only the first has a test.

- The member with the change does not win within those 10 s. If it has rebooted, it cannot until a witness answers. The others would have to fetch its entries.
- The other two link and elect before the machine that went back has its hello. A hearing would have to dial the members too.
- The machine resumes as leader, and so holds no election. It could step down on a hello of its own term that is beyond its log.
- The machine that went back runs 0.7.0, and the candidate does too, or has an old link.

**Tests.** `WitnessedTest.withNoWitnessTheMemberWithTheChangeIsEnough` passes. `aBetterLogThatCannotWinBlocksNoElectionForGood` shows the election after the 10 s, and the loss.
