# After exit 4, `apply --wait` could give a key that was not its change's

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** `apply --wait --prune` was saved, and then the line failed. The command exited with 4 and gave a key. The repeat with that key saved the file again, and enabled a port that somebody had disabled since.

**Cause.** The command waits for earlier changes with a second write that changes nothing. That write's failure was reported as the command's.

**Fix.** A failure of that wait is exit 5, with no key.

**Test.** `DoubtfulAnswersTest.aWaitThatFailsAfterTheSavingGivesNoKeyOfItsOwn`.
