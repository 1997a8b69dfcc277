# A cluster at its capacity that suddenly slows to under a seventh can pass 10 s for what it has accepted

Status: open

**Found by** reasoning, when admission was written.

**How it showed.** In the model, a flood meets layers that drop from 1,000 changes a second to 50.
With real processes, a fresh cluster at 20,000 a second [broke the bound in three runs of three](overload-test-gets-no-overload.md) when its chassis layer was held to a tenth of the time.

**Cause.** Under a flood the layers below hold what they write in 1.2 s, and light tenants add a quarter. A saved change cannot be refused any more.

**Fix.** None can cover every slowdown. Layers that hold t seconds of saved work need k times t once they are k times slower, and t cannot be 0. A drop to a quarter used to be enough: see [overload-with-three-kills](overload-with-three-kills.md). Until an overload has begun the layers may hold 2.5 s, so there a drop to a third can still do it.

**Partial fix.** [A heavy load](../admission-by-progress.md) may now put only 1.2 s below, by the speed since the oldest work was saved. In the model, 20,000 a second that slow to 1,000 take under 6 s, where they took 14.
With real processes, `experiments/admission/exact-throttle.patch` holds either layer to a tenth of the time. [A cold chassis layer can still pass 10 s there](../admission-by-progress.md#what-is-left).
After [one verdict](../one-verdict.md) that case passed in its one run, with the layer at 5 to 10% of the load. Nothing that is let in at the onset has changed, so that is no fix.

**Why it stays open.** A flood that stands fills those 1.2 s, and no hardware installs saved work in time once it runs at a twentieth of its speed.

**Failed fix.** Holding less. With 0.4 s the twentyfold drop still passed 10 s in the model, and four cases of `AdmissionTest` failed. With 0.25 s it held, and five failed:
`atThreeTimesAnyCapacityNearlyAllOfItIsUsedAndRefusalsAreQuick` and `inAnOverloadNoRefusalIsLateWhateverHoldsTheChangeUp`. A steeper drop would break any such figure.

**Test.** `SlowdownsTest.soItIsWhenTheySlowDownTwentyfold`, which is expected to fail.
