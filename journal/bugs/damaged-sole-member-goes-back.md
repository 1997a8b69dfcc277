# A sole member serves a log that was cut at damage

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** Its cluster file still listed three members. The start cut the damaged log, and was then refused for that file. With the file mended, it served the cut log, and a revoked token wrote.

**Cause.** The repair went by the cluster file, and a sole member's gate then dropped the mark of a forgetful folder.

**Fix.** A sole member whose folder has that mark begins a new history.

**Cost.** None.

**Test.** `SoleMemberTest.aLogThatWasCutAtDamageBeginsANewHistory`.
