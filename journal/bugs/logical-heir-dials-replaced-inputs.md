# After the input controllers were replaced, no logical shard can move or heal

Status: fixed

**Found by** the tester of the core.

**How it showed.** All three input controllers were replaced in turn, by the manual. A logical replica that began afterwards never loaded, so a drain never ended, and a lost pair stopped all installs.

**Cause.** A new replica dialed the input controllers of the file that its process had read at its start. It learns of others only from one that it reaches.

**Fix.** It also dials those that the node's links for the map have named. So does a chassis controller that a restore starts anew.

A first version took a filed address for dead while it had only not answered yet. A node that had just started then dialed past its proxy, which is the likely cause of one failure of `SplitGroupTest`. An address now counts until a link to it has failed.

**Test.** `ReplacedInputsTest`.
