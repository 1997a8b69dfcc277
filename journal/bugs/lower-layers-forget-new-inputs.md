# The lower layers forgot new input controllers, and did not follow one that had moved

Status: fixed

**Found by** the tester of the core, as two ways round [an earlier fix](lower-layers-miss-new-input.md).

**How it showed.** Two replaced input controllers stopped, then the old one, and the two came back. Or two members were started elsewhere under their names, and the third crashed. Either way changes got 200, and never reached a switch.

**Cause.** A member named the voters that it was in touch with, so the last one alive had the lower layers forget the others. And a logical controller ignored any address for a name that its file listed.

**Fix.** A member names voters only while they are a majority, and an empty list changes nothing. Any later majority then has a member that the lower layers know. The file's address stands for a named one only if the sender there has named that itself, as it does behind a proxy.

**Test.** `ChoosingSendersTest.aSenderThatHasNoMajorityToNameMakesNobodyForgotten` and `aSenderOfTheFileIsFollowedToItsNewAddress`, and `InstallsTest.aMemberThatHasNoMajorityToNameMakesNoOtherForgotten`.
