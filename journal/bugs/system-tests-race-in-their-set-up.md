# Three system tests could fail by a race in their own set-up

Status: fixed

**Found by** a reader of the tests for races, who also ran them side by side on too few cores.

**How it showed.**

- `AbsentShardTest` ran into its time limit if 1.5 s passed between its drain and its kill. That was shown with a sleep there.
- `FailedUpgradeTest` failed once because a controller's reserved port was taken. In that second another test started a browser.
- `AwaySwitchTest` was never seen to fail.

**Cause.**

- The first paused the third chassis controller, drained it and killed the other two. A draining node is lost after 1 s of silence, so on a slow machine its shards went to the two that were about to die.
- Selenium gives its driver any port from 1,024 to 32,767 that is free just then, whoever has reserved it. Nothing else was known to bind a port at that time. But the odds of that draw are small, and the holder was not seen, so this cause is not proven. The probes of `Ports` are not it: none of 745,000 binds failed beside them.
- The third searched the running cluster's folder, which throws if a controller renames a file meanwhile.

**Fix.** The first pauses the logical controller instead, so no heir can load a shard, however long the steps take. `Browser` reserves its driver's port. The third looks for its three files by name.

**Test.** The same tests, with their assertions and limits unchanged. The first also passed with a sleep of 6 s at that place.
