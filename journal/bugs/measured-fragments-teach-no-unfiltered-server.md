# An unfiltered server's answers wait, if fragments picked its connection up on the way to a narrower network

Status: open

**Found by** the packet model with floods, in round 26 of seed 5. Its conversation 22057 fails alone too. It needs no flood.

**How it showed.** A filtered client with no ingress rule had a TCP connection to an unfiltered server on the same switch, on a network with a smaller MTU. The switch forgot it, and the client's next segment came in fragments.
The server's answers, whole or not, were then lost until the client sent a whole segment.

They arrived with equal MTUs, between two switches, with UDP, and if the client let in everything. The shared address and the open port in the seed made no difference.

**Cause.** By reading: `UnfilteredFragments` tracks no fragment that this switch has measured, since the agent may have cut some. So the server's side has no entry, and its answer claims to open a connection. The client's entry is from the middle, and not sure enough to overrule that.

**Fix.** None was tried.

**Test.** `OpenersTest.anUnfilteredServerOnANarrowerNetworkAnswersFragmentsThatItsSwitchHasPickedUp`, which is expected to fail. The packet model's `KnownFaults` lets such a packet be lost.
