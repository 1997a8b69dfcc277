# A revoked IPv6 client can still send its server Packet Too Big

Status: fixed

**Found by** the trial of IPv6.

**How it showed.** A port, or a host outside, sent a datagram that got no answer. Its rule was then replaced by one for another protocol and group.
Its Packet Too Big about that flow still arrived, with whatever it quoted. Destination Unreachable did not, and nor did any error about a flow that had been answered.

**Cause.** An error for a server was judged by a note that only a whole answer leaves. A server that answers in fragments needs this error all the same,
so [with no note](../ipv6.md), any IPv6 ingress rule let it in.

**Fix.** Such an error needs no note now: the agent [reads its connection from the quote](ipv6-errors-go-by-their-source.md).

**Test.** `Ipv6Test.aRevokedClientSendsNoPacketTooBig`.
