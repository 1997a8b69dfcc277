# A lower controller that misses the replacement of a sole input controller needs a restart

Status: open

**Found by** the fix of [a related bug](moved-sole-input-is-never-heard.md).

**How it showed.** A chassis controller was paused while the only input controller was replaced. It never called the new one.

**Cause.** It can learn of the newcomer only from an input controller that it knows, and only while both are members.

**Fix.** Not tried. The newcomer does dial it for receipts, and could give its address there. Restart the node with the new cluster file.

**Test.** `RecoveryTest.aLowerControllerThatWasPausedFindsANewSoleInputController`, which is expected to fail.
