# One tenant's large parts made another's changes take 13 s, with no 429

Status: fixed

**Found by** the tester of overload.

**How it showed.** A tenant with 5,000 ports changed its subnet's DNS servers again and again. The backlog read 0 while hundreds of groups were not installed.

**Cause.** Progress counted a group as written once its large part was announced. The parts, and the changes parked behind them, were in no backlog.

**Fix.** A replica reports the group through which it holds no part. While parts trail their groups by half a second, `BulkLane` holds back the tenants that have lately made changes of 2,048 rules or more, and for a while afterwards lets them make one at a time. Counting held parts in the common backlog was rejected: one large change would then get every tenant refused. `tern_input_backlog_age_seconds` includes them.

**Test.** `LargeChangesTest.largePartsCannotPileUpBeforeABystander`, which failed without the fix.

**Cost.** Such a tenant's changes wait, or get 429s, while parts are late. One more number in each report.
