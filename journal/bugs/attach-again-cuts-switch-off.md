# Running `tern-attach` again left a hypervisor with no listener

Status: fixed

**Found by** the tester of clients.

**How it showed.** It had been attached with `--listen`, which the manual's upgrade leaves out. A revocation then never arrived.

**Cause.** Options that were left out fell back to their defaults. Open vSwitch binds the new listener before it closes the old, and tries again only
at its next change.

**Fix.** The address and port stay unless they are given. A new listener is set twice, a missing one is set again, and the former one is put back if
the new one cannot start.

**Test.** `UpkeepTest.attachingAgainKeepsTheListenerOrMovesItAsTold` and `attachingFailsIfAListenerCannotStart`, which failed without the fix.

**Cost.** To listen on all addresses again, give `--listen 0.0.0.0`.
