# A clock that was far ahead for 10 s erased the audit trail

Status: fixed

**Found by** a stress test of 0.7.0.

**How it showed.** With a clock 200 days ahead, the member deleted all files but the newest. A file that was named after such a time then stopped all expiry by age.

**Cause.** Expiry believed each reading of the clock. A file's age is the name of the next, and a file was closed a day after its name.

**Fix.** `WaryClock` believes a leap ahead once it has lasted a day by the monotonic clock. A start counts as a leap, since clocks are most often wrong then, so nothing expires by age on a process's first day. Names that lie in the future are passed over, and a file is closed a day after its earliest change. A leap of less than `audit_days` can still keep some files longer by that much.
The log's time is no second witness, since all clocks may be wrong together.

**Test.** `AuditTrailTest.aClockThatIsFarAheadForHoursErasesNothing`, `norDoesItStopLaterExpiry` and `aLeapThatLastsIsBelieved`.
