# One tenant's release on a switch could hide another's

Status: fixed

**Found by** the tester of storage, as a lead.

**How it showed** By reading: a router leaves a lagging gateway, and another tenant's port with an ofport equal to its seat is deleted. The
switch then no longer counted as one that the first tenant had left, so its change could read as installed early.

**Cause** Departures were read from the table of released ofports, which keeps the last release of each number. Seats without an ofport were
entered there too.

**Fix** Departures are read from the released seats as well. A seat is not taken again until its release is confirmed, so none is
overwritten there.

**Test** `GatewaysTest.aSeatAndAnEqualOfportDoNotHideEachOthersRelease`. It fails without the fix.
