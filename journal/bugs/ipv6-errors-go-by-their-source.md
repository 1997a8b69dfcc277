# An IPv6 error for a server is not judged exactly as its connection

Status: open

**Found by** reading what the packet model allows for IPv6, beside [the promise](../../docs/packets.md#connections) that an error passes as long as its connection would.

**How it showed.** A server lets in one range, and has answered a client outside.

- Its rule gets another range. A Packet Too Big about the revoked connection still arrives, with the bytes that it quotes. Any IPv6 ingress rule with a `remote_cidr` is enough, whatever its protocol and ports.
- While the connection is allowed, a Destination Unreachable from a router outside the range is dropped.

The rules show two more cases. Any error for a revoked connection passes from a source that could open the same service. If the server has given no whole answer, [any IPv6 ingress rule](packet-too-big-outlives-a-revocation.md) lets a Packet Too Big in.
The port's switch must still track the connection, and nothing that the guest sends passes by this.

**Cause.** Open vSwitch lets no rule read the connection of an error that goes the opener's way. IPv4 notes the remote address in the label, which has no room for an IPv6 one.
The error's own source stands in. A Packet Too Big may come from any router, and a connection hangs without it, so the range is waived.

| Rejected, without being built | Why |
| --- | --- |
| Waive nothing | A server with a `remote_cidr` would hang behind any narrow link |
| Waive only the range, and keep the protocol and ports | It doubles the rules of each entry with a range, and the case above still passes |
| Note a part of the address | It cannot judge a longer range |

**Remedy.** Disable the port, or take all IPv6 ingress rules from it.

**Test.** `Ipv6Test.noPacketTooBigPassesForARevokedConnection` and `aRoutersErrorPassesForAnAllowedConnection`, which are expected to fail. The packet model permits both.
It makes no allowance for a client whose switch has known the connection from its start, nor for a source that could only open the same service.
