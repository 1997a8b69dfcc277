# A revert left a guest unplugged, or on an old switch, and said nothing

Status: fixed

**Found by** two testers, in 0.8.0.

**How it showed.** A tenant deleted its bound port, applied its file again and reverted. The port stayed unbound with another interface id. And with `--keep-placement`, a guest that had been put back, moved and deleted again came back on its first switch.

**Cause.** "Where it is, or was last" was the place of whatever had the name, or else of the first deletion.

**Fix.** It is the latest place of the interface id. A namesake that is neither bound nor locked gives way, and any other is named.

**Test.** `RevertPlanTest.aTenantsOwnNamesakeGivesWayToItsGuest` and `aKeptPlacementIsWhereTheGuestWasLast`.
