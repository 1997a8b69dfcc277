# Half an export, or a rotation that lost its new token, exited with 0

Status: fixed

**Found by** the tester of the clients.

**How it showed.** With the output on a full disk, `get all` left half a file, and `token rotate` revoked the old token.

**Cause.** `System.out` and the writer around it both swallow a failed write, and nobody asked them.

**Fix.** Every command writes to the descriptor through one writer, which is checked when the command ends. `rotate` checks it before it revokes.

**Test.** `CommandLineTest.outputThatCannotBeWrittenIsAFailureAndRotateThenRevokesNothing`, which fails without the fix.

**Cost.** A command whose reader closes the pipe early now says so, and exits with 1.
