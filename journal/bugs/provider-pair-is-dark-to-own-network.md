# A provider port's single pair outside the subnet is dark to its own network

Status: fixed

**Found by** a tester of packets.

**How it showed.** Machines reached a `/32` pair by its port's MAC. A port of the same network did not, though its trace said `delivered`.

**Cause.** A frame for an address that no port has leaves for the segment, unless its MAC is an appliance's. The holder's switch drops it there, for coming from a port's address.

**Fix.** On a provider network, a port with any pair that is no shared address counts as an appliance.

**Test.** `ProviderNetworkTest.aPortReachesAnothersPairOutsideTheSubnet`.
