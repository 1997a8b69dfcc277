# The audit trail lacked changes outside the gaps that it listed

Status: fixed

**Found by** the testers of the record and of the clients.

**How it showed** A follower applied a put that changed nothing, was paused, and loaded a snapshot. Its gap began when it woke.

**Cause** A block with no altering change was stamped with the time of writing, and the next gap began there.

**Fix** A block has the log's times of all its changes, idle ones too. One with no change at all leaves the last time as it was.

**Test** `AuditTrailTest.aGapStartsAtTheLastTimeOfTheLogThoughThatChangeAlteredNothing`, which failed without the fix.
