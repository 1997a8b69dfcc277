# An unchanged port got a revision and an event

Status: fixed

**Found by** the tester who records requests.

**How it showed** A change put a new port with a shared address, and then an old one with the same address, unchanged.

**Cause** The old port was out of the store, so the new one took its slot for that address.

**Fix** From feature level 6, slots that drafted ports still need are set aside first.

**Test** `RevisionsTest.aNewPortDoesNotTakeTheSlotOfOneThatStays`. It fails without the fix.
