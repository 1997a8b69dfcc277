# A machine that missed a resize brings the old tier back

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** Its input controller led while both new logical controllers restarted. The map went back to the retired tier, and stayed there.

**Cause.** A leader took its file's tier for the newer one whenever it was another.

**Fix.** The nodes of a replaced tier count as removed. The manual already demands names that were never used for a new tier.

**Test.** `PlacerTest.aMachineThatMissedAResizeDoesNotBringTheOldTierBack`.
