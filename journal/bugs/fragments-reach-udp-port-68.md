# A port with anti-spoofing reaches UDP port 68 in fragments

Status: fixed

**Found by** a tester of packets.

**How it showed.** On a network with broadcast, a datagram in two fragments reached a neighbour's port 68, five times of five.

**Cause.** [The rule against that](guarded-port-can-serve-dhcp.md) matched the port, which a match cannot see in a first fragment.

**Fix.** Two base rules of floods load the port by an action, and the port's own rule matches the register. So a port has no more rules than before.

**Test.** `EthernetTest.norDoesAnotherPortAnswerAnOpenPortsRequestWhereTheAgentLeases`.
