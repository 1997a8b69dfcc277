# `tern adopt --all --from` skipped deleted switches, and a dry run did not count them

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The command said "installed", and a switch that was deleted in the backup kept the old cluster's rules. Without `--from`, the dry run foretold 8 removed rules, and 233 went.

**Cause.** With `--from` the command took the list of live switches. A deleted one was adopted only when a change was committed, which a dry run never is.

**Fix.** The command adds the switches that the status lists, once a chassis controller speaks of each. A dry run adopts them in its copy of the state, and asks what they would lose.

**Test.** `ProceduresTest.adoptingAllFromANamedClusterIncludesADeletedSwitchThatIsDown` and `DeletedSwitchesTest.aDryRunShowsItsAdoption`.
