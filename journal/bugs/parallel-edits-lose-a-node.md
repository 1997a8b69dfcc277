# Two `tern node` commands at once could lose an edit of the cluster file

Status: fixed

**Found by** the tester of the operator's tools, by reading.

**How it showed.** Only in a test. Six real commands at once had lost nothing.

**Cause.** Each read the file and replaced it, with no lock.

**Fix.** Edits take turns at `.edit.lock`, beside the file.

**Test.** `DeploymentTest`, with two threads.
