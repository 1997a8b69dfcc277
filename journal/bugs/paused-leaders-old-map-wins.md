# A node goes back to a paused leader's map

Status: fixed

**Found by** the tester of reach and shard moves.

**How it showed.** The leader was paused, and its successor healed a shard. When that one stepped down, the heir went back a map and hung up on switches that only it drove.

**Cause.** Any offer that was marked as the leader's could bring an earlier map.

**Fix.** Such an offer counts only while fewer than half of the voters that the node hears offer a later map. Taking the highest number would be wrong, since numbers go back in a recovery. A term in the offer would not do either: old copies of disks can take the map back within one history.

**Test.** `PlacerTest.aPausedLeadersMapTakesNoNodeBack`.
