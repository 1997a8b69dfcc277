# A machine that is rolled back with its memory can help to undo a saved change that no lower controller has a receipt for

Status: open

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

**Test.** `WitnessedTest` and `NewHistoryTest.aMachineThatIsRolledBackWithItsMemoryLosesNothing`. `aRolledBackMachineLosesNothingThoughTheLowerLayersAreWiped` is expected to fail at the lost port.
`NewHistoriesTest.aLogInDoubtDoesNotReplaceTheOneThatHasTheLostChanges` recovers the change.
