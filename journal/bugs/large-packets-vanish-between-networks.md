# Large packets vanish between a tenant's networks whose MTUs differ

Status: fixed

**Found by** the audit of 0.4.0.

**How it showed.** A guest sends a packet that fits its own network to one with a smaller MTU. It is neither cut up nor refused, and the receiver's interface drops it.

**Cause.** Only a gateway measures packets.

**Fix.** The sender's switch compares the two MTUs as it routes. Towards a smaller one it measures what the egress rules have allowed, as a gateway does.
The agent cuts the packet up, or makes an error. That is routed as if from the receiver, and passes the sender's filter if it belongs to a tracked connection.

**Rejected.** Measuring every routed packet would have cut off guests that use more than their network's `mtu` on a roomy underlay. Measuring wherever the MTUs
differ would have sent fragments for a wider network through the agent.

**Test.** `SwitchCachesTest.whoeverSendsTooMuchForAnotherNetworkIsToldOrHasItCutUp` and `whatIsCutUpForAnotherNetworkMeetsBothPortsGroups` fail without the fix.
`fragmentsForAWiderNetworkNeedNoAgent` shows what it must leave alone.

**Cost.** Seven base rules, and three look-ups when a routed flow misses the cache. A port has at most 1,000 packets cut or refused a second. On the user-space
datapath that counts all its fragments for a filtered port of a narrower network on the same switch.
