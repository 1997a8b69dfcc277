# A sole member's disk from before the others were removed elects nobody

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** The cluster was cut down to one member, which went back to an earlier disk. With the two removed members started, `trust-disk` was accepted, and nobody was elected. No wrong answer was given.

**Cause.** By reading: the gate recalls a removed member with the best log only if most members have forgotten. The old copy needs the others' votes, which their longer logs refuse.

**Fix.** The gate stays shut if it has heard everyone and no member could win an election. It then asks for `trust-disk`, which calls the removed member back in a new history.
It does not do so by itself, since the sole member may have saved changes that a newer disk still has. A gate that stays shut loses nothing, so the model needs no change.

**Test.** `SoleMemberTest.aDiskFromBeforeTheOthersWereRemovedCanBeRecovered`.
