# A slow follower and the leader fight over the map

Status: fixed

**Found by** the tester of reach and shard moves.

**How it showed.** A follower was 600 ms late, and cut from two chassis nodes. It took their shards away, and the leader gave them back, about 60 times a minute.

**Cause.** Its questions to its peers timed out, and it planned on no answers.

**Fix.** A member that misses any node plans only with the answers of a majority.

**Cost.** Nothing heals while the input controllers cannot reach each other's HTTP ports.

**Test.** `PlacerTest.aMemberThatNoOtherAnswersEvictsNobody`.
