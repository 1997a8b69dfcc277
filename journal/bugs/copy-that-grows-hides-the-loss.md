# An old copy whose members are changed before a witness is in reach can hide its loss

Status: fixed

**Found by** the tester of [the fix for cold copies](cold-copies-hide-the-loss.md).

**How it showed.** A sole member went back to an old copy while the lower layers were down, and was grown to three. When they returned, a saved tenant was a 404, a revoked token wrote, and nothing was reported.

**Cause.** Three members take no receipt from a sole voter of earlier days.

**Fix.** Every receipt of the cluster's present history counts, whoever gave it. Only one without its leader's opening is still judged by its giver. A witness drops the opening if it knows the giver's certificate to be removed, and one of 0.6.0 always does.

An argument had said that no fix spares a sound cluster. If a [founder's old image](old-founder-leads-alone.md) leads alone beside a witness with no later receipt, the three disks and that witness hold the same as here, and "the three must go on".
The two runs are indeed alike, but the conclusion was wrong. That image has saved entries too, perhaps with a 200, and the three lack them. So stopping is right in both.

**Cost.** After such an image has left a receipt, the real members stop until `trust-disk`, even if it saved only changes of Tern's own.

**Test.** `WitnessedTest.aCopyWhoseMembersChangedUnwitnessedIsStillRefuted`, and `ReceiptComparisonTest`.
