# After a rolling restart, a cursor that was seconds old got 410 everywhere

Status: fixed

**Found by** the testers of the record and of the clients.

**How it showed** One port came up after the cursor, a snapshot was taken, and the input controllers restarted in turn.

**Cause** A snapshot holds only the count of port events, and `RecentGroups` saved only groups.

**Fix** Each file of `RecentGroups` also has the port events since the last, after the groups, where release 0.4.0 does not look. They are put back when a snapshot is loaded.

**Test** `RecentPortEventsTest`, which failed without the fix.

**Cost** Port events from before a 0.4.0 member's last snapshot are still lost at its upgrade.
