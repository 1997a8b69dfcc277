# A lower controller that misses the replacement of a sole input controller needs a restart

Status: fixed

**Found by** the fix of [a related bug](moved-sole-input-is-never-heard.md).

**How it showed.** A chassis controller was paused while the only input controller was replaced. It never called the new one.

**Cause.** It can learn of the newcomer only from an input controller that it knows, and only while both are members.

**Fix.** The input controllers dial each node for receipts, and now leave a `CallingCard` there. A node that hears no other leader dials the one that called, with all its links. It first must have heard who was removed, from an input controller of its own file. Otherwise a removed member's key could take it over in an outage. That went by name at first, and the tester found that it shut out a new machine with an old name.
So a node that starts with a file that names no running member still needs the new file.

**Test.** `RecoveryTest.aLowerControllerThatWasPausedFindsANewSoleInputController`, `ReplacedInputsTest` and `WitnessLinksTest`.
As an expected failure the first rested on a race: by reading, the old member's word of the newcomer could wait in the paused node's socket.
