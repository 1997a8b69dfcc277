# A removed member's machine brings a moved member's old one in

Status: fixed

**Found by** the tester of the fixes of the log, in what [a fix](old-machine-brings-another-in.md) had left.

**How it showed.** input-1 was replaced while it was down, and input-2 was started elsewhere under its name. Both old machines came back, and met. Then input-0 restarted, with a cluster file that still listed input-1.

- If input-1's process had only crashed, the present input-2 said that another process had been started, though it ran and was heard throughout. That showed in all of three runs, and the fix did not cause it.
- If input-1 had rebooted, and input-0 came back with an empty disk, the others ignored input-0 as one that has met a second process. Its own status said that it waited for a member that was running. That showed in all of three runs, and not with input-1 left off. Being kept out is new with the fix, which turns away whoever knows of a rival.

Neither run lost a change, but each left the cluster with no member to spare.

**Cause.** By reading: the removed machine carries the later life of the old input-2. `PeerLink` believes a peer that has proof and has not been replaced under its own name, and a removed one is both. And `Peers.bringsRival` gives a name's holder time to link only if the name is a voter's, which an empty disk does not know.

**Fix.** A peer that is no voter in this member's log counts as unproven, and to an empty disk that is every peer. And a name that the cluster file lists gets time to link, as a voter's does.
The test then showed two more ways. A member that had heard no majority for a second believed the removed machine, and now believes only a voter. And the holder turns an empty member away for just as long as that waits for it, so its hello now counts.
All this only ends links, so the gate's proofs are as they were.

**Test.** `ReplacementTest.aSecondProcessDoesNotGetInByARemovedMember`, with the removed machine crashed or rebooted, and the member that it meets whole or empty.

**Cost.** An empty member dials its first peer twice. If its file lists one that is down, it links ten election timeouts later. While a replaced process still answers it, it also keeps out the voters that know of the successor, until one of those reaches that process.
