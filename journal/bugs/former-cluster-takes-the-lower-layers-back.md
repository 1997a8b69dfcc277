# After a restore onto other machines, the former cluster takes the lower layers back

Status: fixed

**Found by** the tester of the operator's tools. [An earlier fix](paused-node-misses-new-sole-input.md) caused it, and no release has it.

**How it showed.** The input controllers' machines were out, and a backup was restored on three others. Then the first three got power again. At the new cluster's next election, all logical and chassis controllers followed the former one.
Changes were no longer installed, and a switch that restarted got a deleted port back.

**Cause.** A node that hears no leader dials the last one that left it a `CallingCard`. The card did not name its cluster.

**Fix.** It does now. `ReceiptKeeper` learns its cluster's id from the input controllers of its file, and ignores the cards of any other. For this they must have the file's address as well as its name, since a former machine may have a present one's name.

**Test.** `WitnessLinksTest.theClusterFromBeforeARestoreIsNotCalledBack` and the two after it.

**Cost.** A node whose file spelled those addresses otherwise [called nobody back](respelled-address-stops-the-call-back.md), as in 0.6.0.
