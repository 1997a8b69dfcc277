# A second process took a working member's name by way of a peer that restarted

Status: fixed

**Found by** the tester of the log's fixes.

**How it showed.** A replaced machine had booted again, and [was being ignored](rebooted-old-machine-ousts-replacement.md). A third member
restarted, and the working replacement then said that another process had been started. The old machine took its place. Nothing was lost, and the
cluster served afterwards.

A pause of 5 s at another member did the same, since it closes the links, and only open ones kept a name in use. With the third member down,
changes were then refused.

**Cause.** The restarted member met the old machine first, saved its higher life, and passed that on.

**Fix.** A hello says which life the process's folder last had. If that is not the one that the peer knows, the holder may still run elsewhere, and
gets ten election timeouts to link before the new life is taken. A member that reboots on its own folder does not wait, so a start after a power loss is no slower.
The tester of this fix got past it in a cluster that was upgraded with no reboot, whose members have no life. An empty folder under a voter's name now always waits.
The tester of the core got past it with a copy of the holder's folder, which has the holder's life. So only a process that answers at the cluster file's address is spared the wait.
To the gate the wait is a lost link, so its proofs are as they were.

A life that is passed on must still be believed, since its process may have its proof by then: spin loses an entry otherwise. So a member that is
cut off from the holder for that long, and reaches the second process, still lets that one in.

**Test.** `ReplacementTest.aSecondProcessDoesNotGetInByAPeerThatRestartsOrWakes` (`tools/mutants 1 awaiting-a-names-holder`).

**Cost.** A member that returns with an empty folder, or an old one, joins a second later. So does one that reboots at an address that the others' cluster files lack.
