# One frame from any guest ended its hypervisor's agent

Status: fixed

**Found by** the tester of packets.

**How it showed.** A broadcast to UDP port 67 with a VLAN tag ended the agent, and other tenants' guests got no lease.

**Cause.** The tag was read as the IP header's length. Only one type of exception was taken for a bad frame, and any other ends the agent.

**Fix.** The agent answers only untagged IPv4 and ARP, and any exception over one frame costs only that frame's answer. A short untagged frame could
do the same, so dropping tags in the rules would not have been enough.

**Test.** `ResponderTest`, with 50,000 random frames. Both of its tests fail without the fix.
