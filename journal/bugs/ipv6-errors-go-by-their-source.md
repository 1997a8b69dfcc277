# An IPv6 error for a server is not judged exactly as its connection

Status: fixed

**Found by** reading what the packet model allows for IPv6, beside [the promise](../../docs/packets.md#connections) that an error passes as long as its connection would.

**How it showed.** A server lets in one range, and has answered a client outside.

- Its rule gets another range. A Packet Too Big about the revoked connection still arrives, with the bytes that it quotes. Any IPv6 ingress rule with a `remote_cidr` is enough, whatever its protocol and ports.
- While the connection is allowed, a Destination Unreachable from a router outside the range is dropped.

The rules showed two more cases. Any error for a revoked connection passes from a source that could open the same service. If the server has given no whole answer, [any IPv6 ingress rule](packet-too-big-outlives-a-revocation.md) lets a Packet Too Big in.
The port's switch must still track the connection, and nothing that the guest sends passes by this.

**Cause.** Open vSwitch lets no rule read the connection of an error that goes the opener's way. IPv4 notes the remote address in the label, which has no room for an IPv6 one.
The error's own source stood in. A Packet Too Big may come from any router, and a connection hangs without it, so the range was waived.

**Fix.** The error itself holds the connection, in the packet that it quotes. The agent reads that, and hands the error back to the filter, which judges it by today's rules. Both waivers are gone.
The agent keeps nothing and decides nothing, and without it the error is dropped. The quote crosses the tracker on OpenFlow's stack, since no registers are free. The packet that comes back is a new one, with six visits of its own.

| Rejected, without being built | Why |
| --- | --- |
| Match `ct_ipv6_src` in the allow rules, since only actions are skipped | By the source, an upcall from the kernel loses those fields too (`pkt_metadata_from_flow`) |
| Keep errors from a port away from the agent | An appliance between two ports is a router too, and a port's `ip6` can change while a connection lasts |
| Waive nothing | A server with a `remote_cidr` would hang behind any narrow link |
| Waive only the range, and keep the protocol and ports | It doubles the rules of each entry with a range, and the case above still passes |
| Note a part of the address | It cannot judge a longer range |

**Cost.** A sender outside that forges many sources can use up a server's [allowance](../ipv6.md#rare-cases) for errors from outside. It needs a connection that the server's switch tracks.

**Test.** `Ipv6Test.noErrorPassesForARevokedConnection` and `aRoutersErrorPassesForAnAllowedConnection`. The packet model now judges both families' errors alike, while the receiver has an agent.
It found the first build wrong for port ranges, whose digits a second reading of the quote overwrote.
