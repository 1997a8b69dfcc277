# In an upgrade from 0.5.0, `tern node list` called serving nodes silent

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** Once the input controllers were upgraded, all four lower nodes were listed as `silent`.

**Cause.** A node counts as heard when it calls for the map, and 0.5.0 knows of none.

**Fix.** Until the cluster has a map, an unheard node is `unknown`. `tern status` says whether it serves.

**Test.** `DoubtfulAnswersTest.aNodeIsNotCalledSilentWhileItsReleaseMayKnowNoMap`, which fails without the fix.
