# A provider guest's neighbour discovery can name another MAC

Status: open

**Found by** the authors, who listed it as left to do.

**How it showed.** A guest could write any MAC into the option of a solicitation or an advertisement, and so lead its own address's traffic to another machine of the segment.

**Cause.** Only the frame's source was checked.

**Fix.** In part. The two rules that send these frames write the port's MAC into the option. To match it would have taken a second rule for each, since the option may be missing, and a port's count of rules is part of a tenant's limits.
A tester then showed that Open vSwitch rewrites only the first link-layer option. A guest that puts the other kind first still names any MAC. A match finds the option anywhere, so that is the fix left to try.

**Test.** `ProviderNetworkTest.aGuestsNeighbourDiscoveryNamesOnlyItsOwnMac` has the plain case. `soDoesOneWithTheOtherKindOfOptionFirst` is expected to fail.
