# An edited export that goes on after a failure is refused for what its own earlier part changed

Status: fixed

**Found by** the author of [the fix for a command that runs through](export-fails-on-its-own-parts.md), at its limit.

**How it showed.** One part gives a subnet a `cidr6`, which revises its ports. A later part, which edits one of them, fails. The command that goes on with the given key gets a 412 for that port.

**Cause.** The first command knew what the port was before, and so which fields the file edits. The second does not.

**Fix.** A command that stops leaves what it read in the user's cache, under the key that it prints, and the next one takes that up and deletes it. It also leaves what it sent for a part in doubt, since a repeat must be the same request. Without the notes, as on another machine, the refusal stands: it loses nothing and names the resource.

**What else was weighed.** To write the file's port under the new revision would undo a stranger's edit from between the export and the first part.
The file and the cluster cannot settle it. Say that the file has description Y, and the port has X under the first part's revision. Either the user edited X to Y, or a stranger edited Y to X before that part. The first must be written, and the second refused.
So the first command must hand on what it read. A digest of that in the key stops matching when the user mends the failed part, which the manual allows. Only a file between the commands was left.

**Test.** `OwnRevisionsTest`, and `ClientCommandsTest.anEditedExportGoesOnOverWhatItsEarlierPartRevised`.
