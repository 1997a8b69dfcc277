# `apply --prune` under a used key printed deletes that it never sent

Status: fixed

**Found by** the tester of the fixes to answers and commands.

**How it showed.** With one key and the same files, but another label or tenant to prune, the command printed its deletes and exited with 0. Nothing was deleted.

**Cause.** [The fix for repeats](prune-cannot-repeat-its-key.md) named only the files in the key, took the first change for this one, and printed the deletes that it had worked out afresh.

**Fix.** The key also names the label and the tenants. A true repeat says that its change was saved before, and lists no operations.

**Test.** `ClientCommandsTest.aPruningApplyUnderAUsedKeyReportsOnlyWhatItDeletes` failed without that.
