# `tern adopt NAME --from`, and an `apply` that went on, exited with 0 in vain

Status: fixed

**Found by** a check of the promises against 0.5.0, and by reading what each exit code of 0 rests on.

**How it showed** With a mistyped cluster id, `adopt` saved the adoption and exited with 0, and the switch kept the other cluster's rules.
`apply --in-parts --wait`, going on after a failed part, exited with 0 while the earlier parts were not installed.

**Cause** `adopt` read the status only for `--all`. `apply` waited only for the parts that it sent.

**Fix** `adopt` always reads the status. `apply` also waits for the tenants of the earlier parts, and with `--wait-up` for their ports.

**Test** `DoubtfulAnswersTest.aNamedSwitchIsNotAdoptedFromAClusterThatItDoesNotReport`, `ApplyCommandTest.aCommandThatGoesOnAlsoWaitsForThePartsBefore`.
