# Removed input controllers that start again can stop the cluster

Status: open

**Found by** the tester of [the fix for copies that grow](copy-that-grows-hides-the-loss.md).

**How it showed.** All three input controllers were replaced, the first while it was down. The other two lost their folders, and all three old machines booted. They went on from the first one's disk, in a new history. A saved port left its switch, and the real members stopped with "the log has lost saved changes".
0.6.0 stops too. With TLS, the real members went on, but for one run in which a logical controller restarted with its old files.

**Cause.** The lower layers know a removed member only by its certificate. Without TLS, or after a restart with their old files, they follow it into the later history, and keep its receipts.

**Fix.** None was tried, for lack of time. The members could name the removed ones without TLS too, but a new machine with an old name must then be told apart in another way.

**Test.** `AlibiTest.aHistoryThatRemovedMachinesBeganRefutesNobody` is expected to fail. It shows only the stop.
