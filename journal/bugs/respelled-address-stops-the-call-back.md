# A node whose file spells the input controllers' addresses otherwise calls no new leader back

Status: fixed

**Found by** the tester of the fixes of the log.

**How it showed.** The lower nodes' file said `localhost`, and the sole input controller's said `127.0.0.1`. The nodes were paused while it was replaced. They never followed the newcomer, until they got the new file. 0.6.0 needs that in any case.

**Cause.** [A node believes only its own cluster's cards](former-cluster-takes-the-lower-layers-back.md). It learns which that is from a caller with its file's name and address, which it compares as text.

**Fix.** An input controller adds its own spelling to each map that it hands out. A node that got that over a link to its file's address takes a caller so spelled for the file's. This also serves behind a proxy, which resolving both names would not.
To go by the name alone would let a former cluster take the node back.

**Test.** `WitnessLinksTest.aClusterWhoseAddressTheFileSpellsOtherwiseIsCalledBack`.
