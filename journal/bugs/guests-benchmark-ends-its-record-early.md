# `tern bench --guests` failed its own check

Status: fixed

**Found by** timing that option, in 0.7.0 as well: the checker found `prefix` broken in six runs of six.

**Cause.** The cluster ends each live migration by a change of its own, half a second later. The load had closed its record by then, so the switches held a group that the checker did not know. The switches were right.

**Fix.** The load waits until no port has a `migrated_from`, and then for the installs. It waits a minute at most, which [is too short at full size](migrations-end-too-slowly.md).

**Test.** `BenchTest.theRecordHasTheClustersOwnEndsOfTheLastMigrations`.
