# With old copies of the disks, a disabled port was called installed and still got traffic

Status: fixed

**Found by** the tester of the known bugs.

**How it showed.** All input controllers rebooted with old disks. Group 4 followed group 24, and was confirmed at once by chassis
controllers that stood at the lost 24. A lost revision passed, and a revoked token worked.

**Cause.** A confirmation named a group but not its history, and nobody compared the lower layers with the log. Among the input controllers
alone, old disks cannot be told from a power loss.

**Fix.** A report now has the chain of its group, and the highest version read on any switch. A replica that is beyond a commit point
fetched after its report, or on another chain, has no say in `installed`. `Witnesses` passes that evidence to the log. Every member then
refuses requests and says what was seen, until `trust-disk` starts a new history above the highest group reported.

One confused replica must not stop a healthy cluster, so it takes two chassis controllers. One is enough if there is no other, or for ten
minutes after a member has passed its gate on the word of disks alone. A standby reads no switch, so there may be just one witness when only
the switches know. No replica can start a history.

The doubt was first kept in memory, and the tester of this fix ended it with a restart. It is now a file in each folder. A
[later fix](switch-follows-forked-history.md) has the twin read the switch too, and keeps the evidence once the log has grown again.

Until some chassis controller is heard, the input controllers have no evidence, and serve the old state. They call nothing installed.

**Test.** `NewHistoryTest.oldCopiesOfAllDisksAreNoticed`, also with the lower layers restarted; `NewHistoriesTest`, `WitnessesTest`,
`InstallsTest.aReplicaOfALostHistoryConfirmsNothingEvenOnceTheLogHasItsNumbers` and `WhoseWordCountsTest`. The first waits for a refusal that
the old code never gave.

**Cost.** Nine more bytes in a report, and a field in the roster, which older releases ignore.
