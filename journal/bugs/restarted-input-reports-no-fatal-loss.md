# A restarted input controller reports no fatal loss

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** For 10 s after a restart `tern_input_fatal_losses` was 0 in a cluster with no spare. The alerts take the least of all members.

**Cause.** The gauge began at 0.

**Fix.** It has no value until it is measured.

**Test.** `RollCallTest`.
