# A revert gave a running guest the metadata of the instance before it

Status: fixed

**Found by** a reader of the code, in 0.8.0.

**How it showed.** A port passed from one instance to another, on the same switch and interface id. An operator's revert set `instance_id` and `project_id` back, with no `--force`.

**Cause.** Those fields counted as placement, and the guard for running guests does not look at them.

**Fix.** A port whose interface serves another instance now keeps its whole placement, and is named.

**Test.** `RevertPlanTest.aGuestGetsNoEarlierInstancesMetadata`, and `RevertModelTest`.

**Wrong guesses.** Keeping only the present instance. If the port also goes back to its old switch, the old guest there gets the new one's metadata.
