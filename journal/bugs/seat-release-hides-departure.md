# One tenant's release on a switch hid another's, and a deletion was called installed

Status: fixed

**Found by** the tester of storage, as a lead, and then by the tester of the core.

**How it showed** A tenant's last port on a paused switch was deleted. Another tenant's router, whose seat equalled that port's ofport, then
left the switch. The deletion read as installed, and the ofport passed to the other tenant.

**Cause** Departures were read from the table of released ofports, which keeps the last release of each number. Seats without an ofport were
entered there too.

**Fix** Departures are read from the released seats as well, at every level. A seat is not taken again until its release is confirmed, so
none is overwritten there. From feature level 6, seats are no longer entered among the ofports.

**Test** `GatewaysTest.aSeatAndAnEqualOfportDoNotHideEachOthersRelease` and `aReleasedSeatDoesNotFreeAnEqualOfport`. They fail without the
fix.
