# A member's own cuts count as the nodes' absences

Status: fixed

**Found by** the tester of healing and placement.

**How it showed.** After short cuts of the followers, a node that returned from its first absence waited 81 s for its share.

**Cause.** Each member counted every gap in what it heard.

**Fix.** The least count among the members holds.

**Test.** `PlacerTest.aMembersOwnCutsAreNoAbsencesOfTheNodes`.
