# An IPv6 trace of protocol 58 said "dropped"

Status: fixed

**Found by** the tester of packets.

**How it showed.** It blamed link-local addresses, while real pings passed.

**Cause.** Only the name `icmp` made an echo request. The number made a message of type 0, which the rules drop.

**Fix.** In IPv6, both make an echo request.

**Test.** A row of `Ipv6TraceTest.saysWhatBecomesOfAPacket`, which fails without the fix.
