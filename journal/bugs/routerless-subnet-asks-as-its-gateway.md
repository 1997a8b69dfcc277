# With broadcast, a subnet with no router can take `gateway_ip` from the guest that has it

Status: fixed

**Found by** [the final check of 0.8.0](../final-checks-0.8.0.md#the-independent-check), by reading.

**How it showed.** A subnet has no router, and a guest holds its `gateway_ip`, as a pair or as an open port. Some port sends a frame to the former MAC of a shared address, which starts with `0e:74`.
The agent then asks for that address by broadcast, from `gateway_ip` and the routers' MAC. Linux believes a request's sender, so the guests send to a router that is not there until their probes fail, for about 8 s.

A stale cache sends such a frame just after the network has got broadcast. Any port can also send one on purpose, whatever its groups say.

**Cause.** [So that shared addresses outlast the change to broadcast](../floods.md#neutrons-networks-lose-nothing), a subnet asks even if it has no router. But only a router keeps guests from using `gateway_ip`.

**Fix.** With no router, the question comes from the subnet's first address, such as 10.0.1.0. An ARP probe from 0.0.0.0 was tried in vain, since its answer goes to the sharers.

Linux before 5.14 takes that address for a broadcast, and probably ignores the question. That is untested. Frames to the former MAC would then be lost until the holder announces the address, or their sender asks for it anew.

**Test.** `EthernetTest.withNoRouterNoQuestionClaimsTheGatewaysAddress`.
