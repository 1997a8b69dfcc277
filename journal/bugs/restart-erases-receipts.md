# A restart of the lower layers erases the evidence against old disks

Status: fixed

**Found by** reading the design of the receipts.

**How it showed.** An input controller was rolled back, and the lower layers restarted. A saved port was gone. With old copies of all disks, a revoked token worked again and nothing was reported.

**Cause.** Receipts lived only in memory.

**Fix.** A logical or chassis controller takes `--data`, which the launcher gives. The units give `StateDirectory` instead: at first they passed the option, which stopped an older release that restarted in mid-upgrade. `ReceiptFile` writes on a thread of its own, at once, and syncs within 200 ms. A start waits 2 s at most for the file. Its tester found that a failed write was not tried again, and that a change of the nodes' map got no receipt; both are mended.
A witness says whether it has been given a receipt since it started, so that an old one from its disk does not hide [a growth](old-founder-leads-alone.md).

**Cost.** Up to five syncs a second on each lower controller, which nothing waits for.

**Test.** `ReceiptFileTest`. `NewHistoryTest.oldCopiesOfAllDisksReviveNoToken` and `aMachineThatIsRolledBackWithItsMemoryLosesNothing` with a restart, which both were expected failures.
