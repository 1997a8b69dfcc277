# A logical replica that started before the input controllers loaded twice

Status: fixed

**Found by** reading, during a study of restarts.

**How it showed.** A replica asked for the group at which its receivers waited, while no input controller offered snapshots. It later loaded the newest group, and then had to go back.

**Cause.** A sender that had been asked counted as having no past until it said otherwise, and the answer `COLD` did not say so.

**Fix.** Such a sender is passed over only until all have had their turn.

**Test.** `RebuildTest.sourcesThatOfferNothingAtFirstCostNoSecondLoad`, which fails without the fix.
