# One cut link at the leader stops the healing

Status: fixed

**Found by** the tester of healing and placement.

**How it showed.** The leader was cut from one logical node, and another died. After 90 s two shards had one replica.

**Cause.** Members shared only silences. Heir and twin had to be heard by the leader itself.

**Fix.** Members share all that they know of a node (`Attendances`).

**Cost.** An input controller's `/status` grows by about 250 bytes for each lower node.

**Test.** `PlacerTest.aNodeThatOnlyTheFollowersHearIsAnHeir`.
