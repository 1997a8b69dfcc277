# A longer calling card stopped the upgrade from 0.7.0

Status: fixed

**Found by** reading what the fixes after 0.7.0 had changed in frames. No release had it.

**How it showed.** In `tools/upgrade-test` from 0.7.0, the old logical and chassis controllers closed each link from a new input controller with "a count of 69 runs past the end". The upgrade never ended.

**Cause.** The fix of [former-cluster-takes-the-lower-layers-back](former-cluster-takes-the-lower-layers-back.md) put the cluster's id at the start of the card. It was written while 0.7.0 was thought to be unreleased, and the upgrade was tested only from releases that know no card.

**Fix.** The id comes last, where 0.7.0 skips it. A card of 0.7.0 has the id 0. The other frame that had grown, `LaggingSwitch`, grew at its end.

**Test.** `WitnessLinksTest.aCardBeginsAsThatOfRelease070AndOneOfThatReleaseIsRead`, and `tools/upgrade-test c56abb2f`.
