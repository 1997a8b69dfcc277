# After a restart, a change was called installed on a table that nobody had read

Status: fixed

**Found by** comparing the guarantees with those of 0.5.0. No release had it.

**How it showed.** A table was edited by hand while no chassis controller ran. After the restart a change to it was written and called `installed`, with the edit still in place.

**Cause.** To [write first](../write-first.md), a replica gave the first version that it found the same trust as one that its twin vouches for. That also let the version confirm groups.

**Fix.** Such a table is written at once, but stays among the switch's lacks until it has been read. A replica also no longer trusts a table because another keeps writing to it, since that one may not have read it either.

**Test.** `WrongSwitchTest.norIsAChangeThatComesAfterTheRestartCalledInstalledBeforeTheRepair`.
