# A restore forgets the zones that were set later

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed.** After a restore, twins shared a real zone, and the status said that any zone might be lost.

**Cause.** `tern node add NAME --zone` changed only the map, and a restore begins with the cluster file.

**Fix.** The command writes the zone to the cluster file too. Without a file, it says that this is left to do.

**Test.** `NodesTest`.
