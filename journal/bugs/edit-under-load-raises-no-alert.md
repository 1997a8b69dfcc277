# Edits by hand were repaired with no alert and no line in the log

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** A flush of an idle switch, or a rule added to a busy one, was mended without `result="repaired"`.

**Cause.** Only a resync of a switch that lacked nothing counted as a repair.

**Fix.** Any resync that follows an edit which the monitor heard counts as one.

**Test.** `WrongSwitchTest.anEditIsLoggedAsRepairedThoughAChangeWasOnItsWay`, which failed without the fix.
