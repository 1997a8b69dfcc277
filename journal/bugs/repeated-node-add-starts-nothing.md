# A local `tern node add` that was killed succeeded when repeated, and started nothing

Status: fixed

**Found by** the tester of the operator's tools, by reading.

**How it showed.** With the node in the map but not in the cluster's folder, the command exited with 0, and the node stayed silent.

**Cause.** A name that the map had was taken for a drained node.

**Fix.** A node that was never started is added as a new one.

**Test.** `LocalProceduresTest.onlyItsOwnInstallationResizesAClusterAndNoOtherNodeRestarts`, which fails without the fix.
