# Putting the newer disks back stopped the cluster again, which the manual did not say

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** Old copies of the disks saved one change before they were noticed. The operator put the newer disks back, as the manual offers.
Every member then said again that the log had lost saved changes, until `trust-disk`.

**Cause.** It had. The newer disks lack the change that the old copies acknowledged, and use its group number and revision for another.

**Fix.** The manual's step now says so. The product is as it was. Excusing that evidence, or having the operator stop the lower layers to wipe it
out, would lose a saved change unseen. `trust-disk` then keeps all that the newer disks hold.

**Test.** `NewHistoryTest.aSwitchKeepsLostChangesThoughTheLogHasTheirNumbersAgain` has the same evidence, from a log that has passed it.
