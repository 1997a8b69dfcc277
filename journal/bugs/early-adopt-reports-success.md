# `adopt --all --wait` exited with 0, having adopted nothing

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** Run straight after a restore, it said that no switch reports another cluster's rules.

**Cause.** It trusted the first status, in which the switches were still unknown.

**Fix.** It reads first, so that the status is current, and waits up to `--timeout` until each switch is either foreign or level. It names the rest,
and exits with 5.

**Test.** `ProceduresTest.adoptingWaitsUntilTheSwitchesHaveBeenLookedAt` and `adoptingNamesTheSwitchesThatItCouldNotJudge`. Both fail without the fix.

**Cost.** With a switch down, the command takes its whole timeout.
