# After a shorter history began, a member can keep taking itself for behind

Status: fixed

**Found by** a reading of the code.

**How it showed.** Only in a unit test: the member lost its standing at each tick, and so would refuse requests.

**Cause.** It went on awaiting an entry that a former leader had announced, until the new log was as long.

**Fix.** An announcement of an earlier entry replaces that.

**Test.** `CatchingUpTest.anEntryThatANewHistoryLacksIsNotAwaited`.
