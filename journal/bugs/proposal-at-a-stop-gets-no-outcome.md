# A command that was proposed just as its member stopped got no outcome

Status: fixed

**Found by** one failure of `ReplicatedLogTest.outcomesAreTrueThroughLeaderChanges`, on a busy machine.

**How it showed** The test's load made no progress for a minute after a leader was stopped, though the other two were level and ready. The cause was read from the code, since no stack was kept.

**Cause** A proposer's thread asks whether the member takes commands, and then queues its own. A stop in between gave up the queue without that command, and no tick followed to expire it.

**Fix** `Proposer.stop` leaves its reason behind, and whoever queues a command after that refuses it.

**Test** `ProposerTest.aProposalThatComesJustAfterTheMemberHasStoppedIsRefused`.
