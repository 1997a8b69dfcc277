# A node whose file spells the input controllers' addresses otherwise calls no new leader back

Status: open

**Found by** the tester of the fixes of the log.

**How it showed.** The lower nodes' file said `localhost`, and the sole input controller's said `127.0.0.1`. The nodes were paused while it was replaced. They never followed the newcomer, until they got the new file. 0.6.0 needs that in any case.

**Cause.** [A node believes only its own cluster's cards](former-cluster-takes-the-lower-layers-back.md). It learns which that is from a caller with its file's name and address, which it compares as text.

**Fix.** None was built. To go by the name alone would let a former cluster take the node back, which is worse.

**Test.** `WitnessLinksTest.aClusterWhoseAddressTheFileSpellsOtherwiseIsCalledBack`, which is expected to fail.
