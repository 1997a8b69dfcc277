# After a restore or a recovery, a switch that was registered later got no changes

Status: fixed

**Found by** the testers of the operator's tools, of the layers and of the clients' record.

**How it showed.** Once its version rule was read back, the switch was listed as another cluster's, whose id was this cluster's less 4.

**Cause.** A new history's groups have 51 bits. The version rule keeps the group that created the switch in 48, and the rest spilled into the rules
version, which then read as 8.

**Fix.** From rules 5 on, `Version` keeps only the low 48 bits. What 0.4.0 wrote is read as rules 4 of the right cluster, and encodes to the same
bytes, so the new tier takes such a switch over as in any upgrade, with no flush. That needs no knowledge of the cluster, and so holds for an adopted
one too.

**Test.** `VersionTest.aSwitchThatANewHistoryCreatedReadsAsItWasWritten` and `whatRelease040WroteForSuchASwitchIsOfItsClusterAndRules`. Both fail
without the fix.

**Cost.** No later rules version may be a multiple of 4.
