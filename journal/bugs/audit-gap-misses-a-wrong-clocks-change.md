# A change that the audit trail lacks can lie outside its gaps, if a leader's clock was wrong

Status: open

**Found by** the tester of the input layer's core.

**How it showed.** With leaders' clocks 700 s apart, 21 missing changes lay in none of one member's gaps. That was seen once.

**Cause.** A gap is told by the times of the changes on both sides of it. Those between may have any time.

**Fix.** None was tried. Gaps could name their groups, but a search by time would still not know whether one concerns it. Times in the log that never go back would end that, and would let one clock that is far ahead spoil all later times.

**Test.** `AuditTrailTest.aGapCoversTheChangesOfALeaderWhoseClockWasBehind`, as an expected failure.
