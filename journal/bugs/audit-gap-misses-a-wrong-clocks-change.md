# A change that the audit trail lacks can lie outside its gaps, if a leader's clock was wrong

Status: fixed

**Found by** the tester of the input layer's core.

**How it showed.** With leaders' clocks 700 s apart, 21 missing changes lay in none of one member's gaps. That was seen once.

**Cause.** A gap is told by the times of the changes on both sides of it. Those between may have any time.

**Fix.** From level 8 on, the state keeps the spans over which the groups' times have gone back (`GroupTimes`), so a member that loads a snapshot learns of them too. A missing change can have a time outside its neighbours' only by way of such spans. So each gap is widened by those that it meets, and a search skips no file that they reach.

Naming a gap's groups would not tell a search by time whether it is concerned. Times that never go back would let one clock that is far ahead spoil all later ones.

**Cost.** After a clock was far wrong, each gap within that span is as wide as the span.

**Test.** `AuditTrailTest.aGapCoversTheChangesOfALeaderWhoseClockWasBehind` and `aSearchForAnyChangesTimeFindsItOrAGapHoweverClocksJump`.
