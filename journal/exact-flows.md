# Exact flows on older user-space switches

[A revoked client could keep its cached flow](bugs/revoked-client-keeps-its-cached-flow.md), since Open vSwitch before 3.1.3 changes the wrong one of two flows that overlap. Debian 12 has 3.1.0, so to require a later release would leave its users exposed.

| Option | Why not |
| --- | --- |
| Load the whole remote address again, as 0.7.0 did | It ends this one overlap. Prefix trees, staged look-ups, ranges of ports and base rules that leave all widen later flows too, and nothing could show that the last such place was found |
| The agent purges the cache after each change | A revocation would be late by the agent's reading, up to 100 ms, and would fail while the agent is down. A busy switch would lose its whole cache several times a second. And [a purge can end these same releases](bugs/purge-in-a-flood-ends-the-switch.md) |
| Each bundle makes the rules match one more unused bit, so that the switch deletes flows and changes none | It needs new rules in every pass and an edit in every bundle, which is the main job's path. It too empties the cache at each change |
| **Cache exact flows only** (`upcall/disable-megaflows`) | Chosen |

Only the last was built. Two exact flows are the same or apart, whatever the rules, so it covers every release's rules and every kind of change. It holds while the agent is down. The switch forgets it at a restart, but then passes nothing until an agent has written the map, and that sets it within milliseconds, which also empties the cache.

It is done only in user space, and only where `ovs-appctl version` names a release that is not known to be mended. The kernel datapath finds a flow by its id.

**Cost.** On those switches each connection has flows of its own again, and its first packets are translated. It applies to all bridges of that `ovs-vswitchd`. Each start of the agent empties the cache once.
A revocation waits until the switch has gone through its cache, which it keeps to about a second's work. A tester's guest made 2,000 to 6,000 calls a second, which kept up to 70,000 flows there. Another tenant's revocation then acted 0.1 to 0.55 s after `installed`, and at once with wide flows.

**The first form leaked.** An exact flow matches all that the switch has parsed, and the key by which it is looked up lacks the headers of IGMP, and of each family's ICMP in the other. So such a flow could never be changed.
A tester's IGMP outlived every revocation, and reached another tenant's guest that got the deleted port's number. The agent now keeps those four kinds out by rules of its own, and turns exact flows on only once it has read them back.
By `flow_wildcards_init_for_packet`, no other header is matched and missing from the key. To delete such flows after each change would have kept IGMP, but would leak while the agent is down.

The forwarding tests keep wide flows, since those are harder on the rules, unless `-Dtern.exact.flows=true` is given. `RevokedFlowsTest` and the tests on a local cluster's switches run with exact ones.
