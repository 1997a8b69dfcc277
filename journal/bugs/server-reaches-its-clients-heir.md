# A server with no egress rule reached whoever got its client's address

Status: fixed

**Found by** reading the rules, for other state that outlives its owner.

**How it showed.** A client was deleted, and a port that lets everything in got its address. The server's packets reached it, though it had called nobody. The packet model permitted that.

**Cause.** The server's switch judged them as replies, and then claimed nothing, which the receiver takes for leave to open a flow.

**Fix.** A packet that goes straight to another owner of the address, or outside, is tried in both parts, as if its connection were not known. The model's excuse is gone.
A client behind an appliance has no identity, so a port that later gets such an address is not told from it.

**Test.** `OpenersTest.aServerNeedsItsOwnRuleToReachTheHeirOfItsClientsAddress`, which fails without the fix.
