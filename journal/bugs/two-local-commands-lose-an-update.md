# A local cluster forgot the nodes that were added while `tern chaos` held a fault

Status: fixed

**Found by** `testing/record --seed 14413 --upgrade-from` 0.7.0, in [the last check of 0.8.0](../final-checks-0.8.0.md#the-records).

**How it showed.** `tern upgrade` started a tier while `tern chaos cut … --for` ran. Afterwards `cluster.json` lacked that tier, which ran on, and which `tern down` did not stop.
The next `upgrade` gave its addresses to another tier, and failed with `RTNETLINK answers: File exists`. Two more rounds of `up` and `upgrade` failed too, so the upgrade never ended.
No change was lost, and changes were still installed.

It also shows with `tern chaos pause hv-0 --for 20s`, and `tern node add logical-3` meanwhile. After the mend that node is unlisted, and it outlives `tern down`.

**Cause.** Each command reads `cluster.json` once, and `LocalCluster.update` writes its own copy back with no lock between processes. Mending a fault does that, even if it starts no node.
That code is as old as the launcher. Only local clusters have the file.

**Fix.** Each update locks `cluster.lock`, reads the file again and edits that. A command starts no node that another has retired meanwhile.

**Test.** `LocalProceduresTest.aCommandThatHoldsAFaultForgetsNoNodeThatAnotherAddsMeanwhile`.
