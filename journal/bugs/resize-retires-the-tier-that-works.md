# `tern resize` retired the only tier that worked

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** Run on a local cluster of 0.3.0, it exited with 0, and no change was installed afterwards.

**Cause.** It waited only until the new tier was ready, and did not notice another release.

**Fix.** It refuses a cluster that runs another installation. It also makes the upgrade's check that the new tier has written the switches, and goes
back if that fails.

**Test.** `LocalProceduresTest.anotherInstallationDoesNotResizeTheCluster`, which fails without the fix. Going back has no test of its own.
