# Removed input controllers that start again can stop the cluster

Status: fixed

**Found by** the tester of [the fix for copies that grow](copy-that-grows-hides-the-loss.md).

**How it showed.** All three input controllers were replaced, the first while it was down. The other two lost their folders, and all three old machines booted. They went on from the first one's disk, in a new history. A saved port left its switch, and the real members stopped with "the log has lost saved changes".
0.6.0 stops too. With TLS, the real members went on, but for one run in which a logical controller restarted with its old files.

**Cause.** Members that had lost most disks began a new history once they had heard everyone whom their disks and files name. They ignored the receipts, which named others.
The lower layers know a removed member only by its certificate. Without TLS, or after a restart with their old files, they follow it into the later history.

**A first fix** held a hearing before the gate began a history, and waited for whoever gave the latest receipt. It did nothing for old machines that reached no receipt, or whose names the present members had. It is deleted.

**Fix.** [No history begins without an operator](../failing-closed.md).

**Test.** `FailingClosedTest.removedMachinesBeginNoHistory`, `GateErasTest`, and `three-most-lost` in `tools/model-check`.
