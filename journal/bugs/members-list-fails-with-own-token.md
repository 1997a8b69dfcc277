# With an operator's own token, `tern members list` showed nobody once one member waited for proof

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** One member was down and another had rebooted. The command exited with 1, though the third would have answered.

**Cause.** A member that waits has not applied the log, so it may not know the token, and answers 503. The command gave up at that.

**Fix.** Such a member gets a row with its reason. If every member waits, `tern status` still needs the cluster file's token, since nobody can check another.

**Test.** `ProceduresTest.aMemberThatCannotCheckTheTokenYetIsListedAsWaiting`.
