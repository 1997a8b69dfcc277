# An heir keeps the map of a leader that it no longer hears

Status: fixed

**Found by** the tester of reach and shard moves.

**How it showed.** Both replicas of a shard died just as the heir's link to the leader was cut. The followers offered it the new map. It stayed on the old one, and installs were still stopped after 70 s.

**Cause.** The leader's last offer outranked the followers' newer ones, and the node did not choose again when that link closed.

**Fix.** It chooses again when a link closes. [A leader whose peers are ahead](paused-leaders-old-map-wins.md) no longer counts as one, so it need not even wait for that.

**Test.** `PlacerTest.anHeirThatHasJustLostItsLeaderTakesTheFollowersMap`.
