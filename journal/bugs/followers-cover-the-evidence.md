# Followers overwrite the receipts that refute their log

Status: fixed

**Found by** the tester of [receipts on disk](restart-erases-receipts.md).

**How it showed.** Old disks elected a leader while the lower layers were down. Those then started, and the followers reached them first. A revoked token wrote, and nothing was reported.

**Cause.** A follower is never refuted, so it gave its newer receipt in place of the lost one. A member also kept only each giver's latest receipt, whichever witness had shown it.

**Fix.** No member gives a witness anything until its log has all that this witness has shown. A receipt that is lacked is remembered beside later ones.

A snapshot [hid the same evidence](snapshot-hides-the-loss.md).

**Cost.** A member that is catching up asks each witness every 100 ms.

**Test.** `WitnessedTest.aFollowerDoesNotCoverAReceiptThatItLacks` and `ReceiptComparisonTest.aGiversLaterReceiptAtAnotherWitnessHidesNoLostOne`.
