# A part was allocated a segment's address that a later part named

Status: fixed

**Found by** a tester of the clients and the state machine, in 0.8.0.

**How it showed.** A valid file of 20,037 resources stopped after 20,015: "192.0.2.134 is taken by port alpha/any-6". That port had left its address out.

**Cause.** A port's address was taken to be its own tenant's business. On a provider network it comes from a pool that all share.

**Fix.** The addresses of such ports, their pairs and their subnets' routers now count as outside addresses, in the order of the parts and in `avoid`. From level 10, a port's `avoid` may have addresses beside ofports.
The parts depend on the files alone. So a port whose network is not in them counts for the order, but not for `avoid`, where 100,000 addresses of an overlay would not fit.

**Two mistakes in the first fix,** which a tester found. A pair that is a range did not count, and the command needed level 10 for files that 0.8.0 had saved.
So ports that leave their address out now come after all that names one, and the command does without a segment's addresses in `avoid` if they are refused, or are too many.

**A sibling.** Within one change, an address that was named or allocated on one VLAN counted as taken on all. Two VLANs with the same private range could so run out of addresses together. From level 10 it counts only on its own.

**Test.** `PartsTest.norAnAddressOfASegment` and `portsOfNetworksThatAreSavedAlreadyMayBeOnASegment`, and `ProviderNetworksTest.oneChangeFillsThePoolsOfTwoVlansThatHaveTheSameAddresses`.
