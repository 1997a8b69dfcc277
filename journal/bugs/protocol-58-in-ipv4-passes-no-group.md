# IPv4 packets of protocol 58 pass no gateway, and their fragments no group

Status: open

**Found by** the review of 0.6.0's known bugs.

**How it showed.** A group that allows all let none through, on either datapath.

**Cause.** Both trackers choose their code by the protocol's number alone, and call these invalid ICMPv6. In Open vSwitch that is `l4_protos` in `lib/conntrack.c`.

**Fix.** Between guests, whole packets now go to the agent, which remembers their flows as it does for SCTP. A router's address needs the tracker to translate, and fragments need it to be joined. A floating IP could do without, which was not built.

**Test.** `OddPacketTest.ipv4WithTheNumberOfIcmpv6PassesJustIfBothGroupsAllowIt` fails without the fix. `GatewayTest.ipv4WithTheNumberOfIcmpv6LeavesByAFloatingIp` is expected to fail.
