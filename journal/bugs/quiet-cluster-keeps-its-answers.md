# In a quiet cluster a full room for kept answers stayed full for hours

Status: fixed

**Found by** the tester of the core.

**How it showed** `Retry-After` fell by 10 s at each try, however long the client had waited.

**Cause** The keys' clock moves only with log entries, by 10 s at most.

**Fix** While answers are kept and the clock stands still, `KeyClock` logs a command that does nothing.

**Test** `KeyClockTest`.

**Cost** A quiet cluster writes a log entry about every 8 s, until ten minutes after its last key.
