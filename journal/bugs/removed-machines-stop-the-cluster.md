# Removed input controllers that start again can stop the cluster

Status: open

**Found by** the tester of [the fix for copies that grow](copy-that-grows-hides-the-loss.md).

**How it showed.** All three input controllers were replaced, the first while it was down. The other two lost their folders, and all three old machines booted. They went on from the first one's disk, in a new history. A saved port left its switch, and the real members stopped with "the log has lost saved changes".
0.6.0 stops too. With TLS, the real members went on, but for one run in which a logical controller restarted with its old files.

**Cause.** Members that had lost most disks began a new history once they had heard everyone whom their disks and files name. They ignored the receipts, which named others.
The lower layers know a removed member only by its certificate. Without TLS, or after a restart with their old files, they follow it into the later history.

**Fix,** wherever the old machines reach a witness. Before the gate begins a history by itself, it holds a hearing. If the cluster's latest receipt is beyond the best disk, it waits for all who gave that, or for `trust-disk`.
This needs no certificate, and holds while the real members are down. Earlier givers are not awaited, since they may have been replaced long ago.
The tester's script now passes, without TLS and with it.

**Why it stays open.** Old machines that reach no receipt hold and hear the same as a real cluster that has lost two disks while its lower layers are down, and that one recovers by itself.
So it is if all the present members have the old machines' names. Making each such recovery wait for a witness would take that promise back.

**Cost.** A recovery from the loss of most disks waits for one more hearing. It needs `trust-disk` if a member that gave the latest receipt is not started, though no disk or file names it.

**Test.** `WitnessedTest.removedMachinesBeginNoHistoryWithoutTheOperatorsWord` and `aRecoveryThatThePresentMemberJoinsNeedsNoOperator`, `GateErasTest` and `AlibiTest`.
`AlibiTest.aHistoryThatRemovedMachinesBeganRefutesNobody` is expected to fail. It shows only the stop.
