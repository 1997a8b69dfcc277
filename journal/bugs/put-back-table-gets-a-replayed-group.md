# After a restart of everything, a table that was put back by hand was written to a group older than it had held

Status: fixed

**Found by** the independent check in the middle of 0.8.0, with the audit on starved cores: three switches in two of two such restarts.

**How it showed.** All controllers were killed. While they loaded, an old table was put back with its old version. A chassis node then wrote a group between that and the newest that the switch had held, and the audit judged Forward only broken.

**Cause.** Since [the layers load side by side](../loading-side-by-side.md), a chassis node follows the input layer's replay, and so thinks itself caught up below the commit point. Only empty and sealed tables waited for that. In 0.7.0 a logical replica that was behind could do the same.

**Fix.** After a load, a node asks once for the commit point, and only reads until it has that group. At first it went on after 5 s with no leader, which [left the bug for that case](put-back-table-without-a-leader.md).

**Test.** `InstallTest.aNodeThatHasJustLoadedWritesNoGroupBelowTheCommitPoint`.
