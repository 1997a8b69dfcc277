# A port with anti-spoofing can answer an open port's DHCP

Status: fixed

**Found by** [the final check of 0.8.0](../final-checks-0.8.0.md#the-independent-check), by reading, and then played with the tracer. No real guest has tried it.

**How it showed.** A network has broadcast, and its subnet has `dhcp` on. An open port's request, or that of a guest behind it, is flooded to every port that lets in UDP port 67.
One with anti-spoofing can answer at the client's own MAC, and so race the agent with a router and name servers of its choice. By reading, it can do the same to the ports of another subnet of the network that has `dhcp: false`, if they let in port 68.
The answer stays on its network, and must pass the sender's egress rules.

**Cause.** `Listener` dropped a port's unicast to UDP port 68 only if that port's own subnet had `dhcp: false`. [The review](../floods.md#a-pair-speaks-only-for-free-addresses) had found only that case.

**Fix.** Every port with anti-spoofing on a network with broadcast gets that rule. It comes before routing and names no source port, so such a port sends to no UDP port 68 at all.

**Test.** `EthernetTest.norDoesAnotherPortAnswerAnOpenPortsRequestWhereTheAgentLeases`.
