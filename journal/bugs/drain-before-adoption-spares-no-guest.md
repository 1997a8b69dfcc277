# Between a restore and the adoption, `tern drain` moved running guests without `--force`

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** A guest ran on a switch that was not adopted yet. Its port read as down, and `drain` moved it and exited with 0.

**Cause.** A restore takes all ports down, and only a switch with this cluster's rules reports any as up.

**Fix.** `drain` needs `--force` for a switch that the status lists as another cluster's.

Other changes are not refused there. That is the time to apply lost deletions and moves again, and nothing reaches the switch before `tern adopt`, whose dry run counts what it would lose.
Guarding every port in the log until its switch is adopted was rejected too: a switch that has rebooted is empty and is never adopted.

**Test.** `ProceduresTest.aSwitchThatIsNotAdoptedYetIsDrainedOnlyByForce`.
