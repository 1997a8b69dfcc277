# A sole member's disk from before the others were removed elects nobody

Status: open

**Found by** the tester of the operator's tools.

**How it showed.** The cluster was cut down to one member, which went back to an earlier disk. With the two removed members started, `trust-disk` was accepted, and nobody was elected. No wrong answer was given.

**Cause.** By reading: the gate recalls a removed member with the best log only if most members have forgotten. The old copy needs the others' votes, which their longer logs refuse.

**Fix.** None was tried, for lack of time: a change of the gate needs its model checked. Move the old folder away, and the cluster goes on from a removed member's disk.

**Test.** `SoleMemberTest.aDiskFromBeforeTheOthersWereRemovedCanBeRecovered`, which is expected to fail. It has two members, and also checks that an empty folder gets the cluster going.
