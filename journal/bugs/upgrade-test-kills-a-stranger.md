# `tools/upgrade-test` could end a process that was not its own

Status: fixed

**Found by** CI, which failed `BenchTest.theLowerLayersAreResizedAndTheInputsRestartedInTurn`.

**How it showed.** An input controller ended a few seconds after its start, with no word in its log. That is how SIGTERM ends one.

**Cause.** As it ended, the script sent SIGTERM to the id of its load, which had ended before the check began. CI's machine has 32,768 ids for processes and threads, and a signal to a thread's id ends its whole process. So a controller that another test started in those seconds could be hit.
The failed run kept no record of signals, so its cause is inferred: the script runs beside that test, and a controller that fails by itself says why. A kernel trace showed the stale signal in a plain run of the script. With the id handed to a bystander, the script killed it.
Wrong guesses: a controller's own exit, and a misreading of `/proc` by the launcher.

**Fix.** The kernel ends the load when the script ends, and the script sends no signal.

**Test.** `UpgradeScriptTest`. `BenchTest` is unchanged.
