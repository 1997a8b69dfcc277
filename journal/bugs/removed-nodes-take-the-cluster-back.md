# Removed nodes took the cluster back

Status: fixed

**Found by** a trial of healing, in the code and then on a simulated network.

**How it showed.** `tern node` had replaced every logical and chassis controller, and the input controllers still had their first cluster file. After a loss of power, a removed machine was the first to be back.
The leader logged the first map again, which undid every `add` and `remove`.

**Cause.** A file that shared no name with the map counted as a second tier's.

**Fix.** The map keeps the names of the last 1,000 nodes that were removed. A file with only such names is an old one, and its nodes get no shards. So a second tier needs a new name, and the launcher passes over used ones.

**Test.** `PlacerTest.removedNodesThatReturnAreNoSecondTierThoughTheInputsFileNamesOnlyThem`, which failed without the fix.
