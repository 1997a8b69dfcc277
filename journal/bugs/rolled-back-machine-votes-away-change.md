# A machine that is rolled back with its memory can help to undo a saved change that no lower controller has a receipt for

Status: limit

**Found by** the tester of the known bugs.

**How it showed.** input-0 and input-1 saved a change while input-2 was down. input-1's folder and note were put back from before it. With
input-0 down, the other two elected a leader, and the change was gone.

**Cause.** The note in memory vouches for the disk, and both went back together.

**Fix.** The logical and chassis controllers now keep [receipts](../receipts.md), and one is enough: the other two elect nobody, and all goes on when input-0 returns. Before, they read a deleted port and took
a revoked token until two chassis controllers had been heard, and with only one they overwrote input-0.

What is left is a change for which no receipt can be had, since every lower controller that had one has lost its folder or is out of reach. Take a second run, in which the change was never sent and input-0 simply crashed. Every running controller
holds the same bytes in both runs. In the second they must elect a leader, so they do in the first. A switch may know, but it is read only once a leader has loaded the layers below.
[The cluster then stops and says so](old-disks-say-installed.md), and no member takes entries, so the operator can go on from input-0's disk unless that has returned before.

If input-0 was only cut off, it [stops the others](resumed-leader-appends-to-its-own-log.md) when it hears them, and keeps its log.

[Receipts on the lower layers' disks](restart-erases-receipts.md), and [before the 200](answer-precedes-its-receipt.md), narrow this and cannot close it: those controllers may be out of reach or come back empty, and a dead layer must not block an election.
Only the machine's host could tell the runs apart. Where both it and the kernel are new enough, `/dev/vmclock0` has a `vm_generation_counter` that
changes at a restore. That was not built: the test machine has no such device.

**Checked** by a fixer who did not write it, by following a receipt through the code from the 200 to the vote. The two runs cannot be told apart. But a witness in reach could fail to refute in [three ways](../receipts.md#a-loss-needs-every-witness-away), which are mended.

**A second attempt to break the proof,** by a model that did not write it. The proof has two steps: the two runs look alike, and in the second the members must serve. The second step was false for [the founder's image](old-founder-leads-alone.md), so each idea attacks one of them. All are reasoned, and only the last was built.

| Idea | Why it fails |
| --- | --- |
| Every election waits for a witness | It leaves the witness that answers without the receipt. And with the lower layers down, one crash would stop the saving of changes |
| Witness quorums that meet: W take the receipt, R are heard, and W + R exceeds their number | Changes must be installed with one logical and one chassis controller left, whichever those are. So W and R are 2 at most, of at least 4. The witnesses may also come back empty |
| Read the switches before an election | A revoked token touches none, and a dead switch must not hold up other tenants |
| Take broken links, or a jump of the clock, for a reboot | A pause or a cut shows the same. The member would then wait for the one that is down, with a majority running |
| Believe a client that shows a later group | None need ask, and one that lies could stop the cluster |
| A counter outside the image: the host's generation counter, or a TPM | This does break the first step, but only on such hardware. A virtual TPM's state can go back with the image. The test machine has no `/dev/vmclock0` |
| After a reboot, wait for a witness | It [works](../failing-closed.md), for copies of all disks whose witnesses are only away. It does nothing for a machine whose memory went back too, or for a stale member that never rebooted and leads the copies |

The proof stands for Tern's promises and ordinary hardware, and the guarantees state it as an assumption. [A member in reach that has the change](reachable-member-is-outvoted-by-a-rollback.md) is enough.

**Test.** `WitnessedTest` and `NewHistoryTest.aMachineThatIsRolledBackWithItsMemoryLosesNothing`. `whatARolledBackMachineLosesWithEveryReceiptStaysOnTheSwitchAndIsReported` shows what holds past the limit.
`NewHistoriesTest.aLogInDoubtDoesNotReplaceTheOneThatHasTheLostChanges` recovers the change.
