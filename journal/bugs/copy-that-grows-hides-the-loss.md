# An old copy whose members are changed before a witness is in reach can hide its loss

Status: open

**Found by** the tester of [the fix for cold copies](cold-copies-hide-the-loss.md).

**How it showed.** A sole member went back to an old copy while the lower layers were down, and was grown to three. When they returned, a saved tenant was a 404, a revoked token wrote, and nothing was reported.

**Cause.** Three members take no receipt from a sole voter of earlier days.

**Fix.** None was found that spares a sound cluster. Take a cluster that grew, and whose [founder's old image](old-founder-leads-alone.md) later led alone beside a witness with no later receipt. The three disks and the witness hold the same as here. There the three are the real members, and must go on. Only the order in time differs, and no clock may decide that.

**Test.** `WitnessedTest.aCopyThatHasGrownUnwitnessedIsStillRefuted`, which is expected to fail.
