# An edited export that goes on after a failure is refused for what its own earlier part changed

Status: open

**Found by** the author of [the fix for a command that runs through](export-fails-on-its-own-parts.md), at its limit.

**How it showed.** One part gives a subnet a `cidr6`, which revises its ports. A later part, which edits one of them, fails. The command that goes on with the given key gets a 412 for that port.

**Cause.** The first command knew what the port was before, and so which fields the file edits. The second does not.

**Fix.** None was built. To write the file's port under the new revision would undo a stranger's edit from between the export and the first part. The refusal loses nothing and names the resource: export that again.
The file and the cluster cannot settle it. Say that the file has description Y, and the port has X under the first part's revision. Either the user edited X to Y, or a stranger edited Y to X before that part. The first must be written, and the second refused.
So the first command must hand on what it read. A digest of that in the key stops matching when the user mends the failed part, which the manual allows. What is left is a file of state between commands, which `tern apply` does not have.

**Test.** `OwnRevisionsTest.soItIsByACommandThatGoesOnAfterAFailure`, which is expected to fail.
