# A machine that is rolled back with its memory can help to undo a change that a member in reach still has

Status: open

**Found by** an attempt to break [the proof of the limit on rollbacks](rolled-back-machine-votes-away-change.md).

**How it showed.** a and b saved a change while c was down. b's folder and note were put back, and no witness was in reach. a was restarted first, and then b and c.
In 10 runs of 10, b or c was elected and the change was gone. In the three that were looked into, a's log was overwritten and no member reported anything.
Those two had a tenth of a's election timeout. With half of it, and a link from b to a seen before the election, it was 2 of 3.

**Cause.** The proof has the member with the change down. Here it runs, but two votes of three are enough, and after its restart it does not know that its last entry was committed.
The guarantees assume only that some input controller in reach has the change. That is enough after a reboot, when the gate hears every member.

**What a fix would take.** Nothing was built. A candidate could yield to a linked member whose log is ahead of its own. Every election would then wait for the slowest linked member's answer, or for a timeout.

**Test.** `WitnessedTest.withNoWitnessTheMemberWithTheChangeIsEnough`.
