# Four slow switches kept a sound one empty for 14 s

Status: fixed

**Found by** the tester of the logical and chassis layers.

**How it showed.** Four switches behind slow lines restarted, and then a near one of another tenant. It stayed empty until one of the four was full.

**Cause.** A driver has room for a few resyncs at a time, and took it back only from a switch that was silent.

**Fix.** A resync that has run for half a second goes on without its room.

**Test.** `SlowSwitchesTest.switchesThatFillSlowlyButSteadilyKeepNoOtherEmpty`, which failed without the fix.

**Cost.** Any number of large resyncs could then be in memory at once. They now have [a bound in bytes](../table-memory.md).
