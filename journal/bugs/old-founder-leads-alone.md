# An image of a cluster's first and only member leads alone if no later member or witness is in reach

Status: fixed

**Found by** reading [the fix](old-founder-stops-the-cluster.md) for the case in which they do.

**How it showed.** A cluster grew from one member to three. The first machine booted from an image of before, with its old cluster file, while the other two were down. It saved a change by itself.

**Cause.** Nothing on that machine names another member.

**Fix.** It now answers nobody until it has asked the lower controllers of its cluster file, and one [receipt](../receipts.md) from after the growth stops it.

A lower controller [keeps its receipts](restart-erases-receipts.md) across a restart. One that was down or has lost its folder has none, but it shows whom its cluster file names. A sole member that finds a name there of which its own folder and file know nothing answers nobody, and says why.
A cluster that shrank to one member has the former names in its folder, and one that is being founded or restored does not ask. The price: a sole member that reboots together with lower layers whose files name machines that never joined waits until those files are corrected.

A proof said that no fix was possible if the lower layers are down too, since the only member of a cluster that never grew must come back from a reboot. It need not just then, as nothing could be installed.
So a rebooted member now [waits for a witness](../failing-closed.md). One that has the old file and no later receipt is the [general limit](rolled-back-machine-votes-away-change.md).

Nothing that the growth writes can help, since the image is older. Asking for the operator's word after each reboot of a sole member would prove nothing more, and would stop every such cluster on an ordinary fault.

**Checked** by a fixer who did not write it, by listing all that the image can hear. It missed the false step above. Two other things did not hold: the growth's own 200 [could precede its receipt](growth-leaves-no-receipt.md), and the real members [ignored the image's receipts](copy-that-grows-hides-the-loss.md), so what it had saved vanished unreported. Both are mended.
A witness with only the new file counts just at the image's start: later, it looks like one that is prepared for a growth.

**Test.** `OldFounderTest.itAnswersNobodyWhileAWitnessRuns` and `itAnswersNobodyIfAWitnessHasRestartedWithTheNewFile`. `itSavesNothingWhileTheOthersAreAway` has no witness.
