# The advised repeat of `--prune` exited with 1, though its change was saved

Status: fixed

**Found by** the tester of the clients.

**How it showed.** After exit 4, the repeat with the given key was told that the key was used for another change.

**Cause.** The repeat worked out its deletes afresh, found none, and so sent other operations under the same key.

**Fix.** A pruning command's key also names its files. The refusal of a reused key gives the group in which the first change was saved, and the
command reports and waits for that group.

**Test.** `ClientCommandsTest.aPruningApplyCanBeRepeatedUnderItsKey`, which fails without the fix.

**Cost.** With `--prune`, the same key with other files is another change, and no longer a refusal. A tenant's token cannot wait for a group, and [waits for its switches](tenant-prune-repeat-never-installed.md).
