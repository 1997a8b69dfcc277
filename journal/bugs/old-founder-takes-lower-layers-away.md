# After an old image of the first member had led alone, nothing was installed any more

Status: fixed

**Found by** the tester of the log's fixes.

**How it showed.** In the setting of [that known issue](old-founder-leads-alone.md), the real members came back and saved changes, which never reached a switch.

**Cause.** The image told the lower layers that it was the only voter, and they stopped dialing the members that their files lacked.

**Fix.** A sole voter announces no list, so the lower layers keep the last one.

**Test.** `OldFounderTest.aDoubtAboutItsLogDoesNotStopTheOthers`.
