# ICMP errors did not reach a server whose ingress rule named a protocol or a port

Status: fixed

**Found by** the developer of the rules, while tracing [another bug](servers-not-told-of-mtu.md).

**How it showed.** A server that let in one TCP port answered through its floating IP, and the external network had the smaller MTU. It got no
"fragmentation needed", and its connection hung. With a rule that lets everything in, it was told. A client's own errors met the same fate at a narrow egress rule.

**Cause.** An error that goes the way of the tracker's first packet is only "related". `is_ct_valid` in Open vSwitch's `lib/flow.h` wants "new", "established" or "reply", so
every action that reads the connection's protocol, addresses or ports is skipped. The groups then judged a packet with no protocol, from the error's own
sender. So a rule for a router's address also let in that router's errors for a revoked connection.

**Fix.** Such an error quotes a packet that went the other way. The first of those to be allowed writes the protocol, the service's port and the first source
into the high half of the entry's label, and today's rules judge the error by them. That costs one more visit to the tracker for each connection of a filtered port.

**Rejected.** Passing such errors unjudged lets in those of a revoked connection. Writing the note with the entry misses connections from before an upgrade, those of a port
that was unfiltered then, and those that began in fragments, since the user-space tracker commits with the actions of the last fragment.

**What is left.** An error needs the entry, so a switch that has forgotten the connection drops it until the client has sent again. On the user-space datapath a flow whose
answers all come in fragments gets no note, and its errors need a rule for every protocol, as before.

**Test.** `IcmpTest.aServerThatIsLetInByPortIsToldToo`, `anErrorForAServerIsJudgedAsItsConnectionNotAsItsSender` and `errorsPassBothWaysBetweenNarrowRulesUntilEitherIsRevoked`. Each fails without the fix.
