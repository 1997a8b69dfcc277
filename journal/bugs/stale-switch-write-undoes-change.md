# A stale write-back of a switch undid its new `datapath_id`

Status: fixed

**Found by** the tester of storage.

**How it showed** An old read or export of a switch was written back with its revision, got a 200, and moved all ports to the retired
machine.

**Cause** Another datapath id makes the draft a new switch, and only resources that continue were checked for a stale revision.

**Fix** From feature level 6 it is a 412, checked where the draft becomes a new switch.

**Test** `StaleWritesTest.oneDoesNotUndoANewDatapathId`. It fails without the fix.
