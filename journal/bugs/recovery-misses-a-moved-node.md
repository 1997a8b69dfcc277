# After a recovery, the chassis layer dialled a moved node at its former address

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** A logical controller was removed, and added under its name on another host. Most disks were then lost, and the best was from before. The node served, but no chassis controller reached it, so nothing was installed once its twin died. `survives` was rightly false.

**Cause.** In that old map the node comes from the cluster file. Each reader then goes by its own file, and the manual did not have the lower controllers' files replaced.

**Fix.** The manual's step now does. To let `tern node add` override every reader's file was not chosen: it also ends drains, and would then bypass a proxy that a file names.

**Test.** None in the project. The tester's script passes on the real programs with that step added.
