# Connections that follow the port

## Problem

With real TCP/IP stacks, 0.2.0 stalled idle connections after a migration, killed busy ones after a
move back, and let a revoked one go on. A switch that had lost a connection took its next packet for
the first, so it could record the connection backwards. A port that came back met its own stale TCP
windows. Fragmented UDP was dropped by any rule that named a port.

Open vSwitch cannot export or import a tracked connection through OpenFlow or OVSDB. But the other
end's switch still knows who opened it.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Pass any TCP segment without SYN that some rule allows as a reply | A guest forges its way in by choosing its source port. Nothing for UDP. |
| A Geneve option | 8 bytes off every guest's MTU. Its mapping is switch state outside the bundles, and adds a rejection that depends on state. |
| Geneve's control bit, which old switches ignore | One bit is too few, and it would mark half of all traffic as control packets. |
| The receiver sends a packet that it cannot place back, as a question | Every such packet is tracked twice, and the same-switch case needs its own path. |
| Two bits, in the multicast bits of the inner MACs | Chosen. Both are always clear, so they cost no byte and no state. |

Two bits are the least that works. "This is a reply" alone cures only the case where the end that
remembers speaks first. When the end that forgot speaks, its switch cannot know the packet's part, so it
tries both and sends what its rules would allow. The switch that remembers then picks. With the single
bit, a revoked connection would live on as one opened the other way.

0.2.0's rules drop or mangle a frame with those bits set. So claims go only to ports with a real seat,
which exist only once every controller is new. The choice sits in the location rule, and costs no byte.
We tried a switch with 0.2.0's rules beside two with the new ones, and 36 connections open: TCP and UDP,
filtered and not, switched and routed. All lived through the mixed state, the labelling and two
migrations, and stopped when revoked.

## What else it took

- **A fresh zone for each binding.** An invalid packet carries no mark, so no rule can tell a stale
  window from a bad segment. The chassis controller empties the old zone after the commit. That is not
  fenced, and need not be. If the controller dies just then, the entries stay until they time out.
- **Who is at the other end.** A server could otherwise keep a deleted client's entry alive, and have
  its switch vouch for "replies" to whichever port got that address next. The label holds the remote
  port's identity. OpenFlow cannot compare two fields, so six rules do it, two bits at a time.
- **Guesses.** An entry made by a packet that might have been a reply has no label, and yields to the
  other end's claim. The tracker's own "new" flag would not do: in user space, a second TCP segment in
  the same direction already counts as established.
- **Unfiltered ports are tracked**, since a filtered peer has nobody else to lean on.

If both ends forget before either receives a packet, only the guests know who opened the connection.
It then waits for its opener.

## Fragments

The user-space datapath hands fragments back one by one, and only the first has ports. So later ones
pass the rules unjudged, and all go to the tracker a second time, which releases them only with their
first. A gateway's answer skips the tracker, and turns each fragment round alone.

Reading `lib/ipf.c` showed a leak that nobody had reported. Version 3.1 appends expired fragments to
whichever packets next visit the tracker, and they then run *those* packets' actions. 0.2.0 committed and
output in one step, so one tenant's fragments went out of another's port: 9 in 10 new flows carried one.
Now every visit is followed by a check of the zone, and none did.

The first design let a fragment vouch for a reply. A reassembled datagram takes its ports from the first
fragment and its claim from the last to arrive, and a guest can supply those from two datagrams. This was
found on rereading, after every test had passed. `SwitchCachesTest` now plays it.

## Packets that change other verdicts

The cause is always that Open vSwitch caches a verdict under a wider key than it judged by.

| Packet | Cause | Cure |
| --- | --- | --- |
| IP protocol 0 | `odp_flow_key_from_flow__` leaves out the tracked addresses, and `commit_set_nw_action` the change of TTL | Dropped first |
| An IP length beyond the frame, on the kernel datapath | `recv_upcalls` parses the packet again, gets zeros, and caches that verdict under the kernel's key | Dropped, with the cached drop narrowed to that sender and receiver |

The second cannot be cured whole, because the kernel's key has no length: the bad packet and a good one
are the same to it. No action that a controller may use keeps an IP packet's verdict out of the cache,
short of making the kernel reject the entry, which we did not want to rely on. The code is the same in 3.7.

## Sharing a hypervisor

| Resource | Options | Choice |
| --- | --- | --- |
| Connections | The database has a limit only from 3.3. Before 3.5, the user-space default limit is one count for all zones | `tern-attach` sets it: one default in the kernel, 65,000 limits in user space (0.4 s) |
| ARP and gateway pings | The bridge's slow-path meter is shared, so a flood would starve everyone's ARP. A meter in the rule runs only after the upcall | A meter for each port, and a label pushed and popped, which puts the meter before a recirculation |
| Cache misses | A miss runs no action. Metering new connections would stop a port scan, but random source MACs make endless misses in table 0. `dpif_netlink_open` takes per-CPU queues whenever the kernel has them | None. In a QEMU guest, one flooding VM kept another tenant from opening connections for the 15 s that we waited |

Meters have a price. `ovs-save` does not save them, so rules cannot be restored across a restart, and
the switch waits for a controller. The meters, the fixed limit and the flush were [later removed](ordinary-hypervisors.md).

## Port ranges

| Option | Worst case | Why not |
| --- | --- | --- |
| Aligned blocks, as in 0.2.0 | 30 rules | |
| One rule that loads the bounds and compares | 1 | Rules that overlap would have different actions, and a table runs only one |
| One rule for a group, which tries each range | 1 | 1,000 ranges pass the limit of 4,096 resubmits |
| Each hexadecimal digit also in unary | 7 | Chosen. It takes 16 base rules |

Over 10,000 random ranges, the mean fell from 14.0 rules and 899 bytes to 6.4 and 485.

## Cost

| For a port in two groups | 0.2.0 | Now |
| --- | --- | --- |
| Rules on each switch of the span | 2, of 208 bytes | the same |
| Further rules on its own switch, if filtered | 4, of 440 bytes | 4, of 408 bytes |
| The same, if unfiltered | 2 | 3 |
| Base rules on each switch | 31, of 3 KB | 104, of 10 KB |

The base rules add 292,000 to the 3 million of 4,000 switches, and are written only when a switch is filled.

With 1,000 new UDP flows between two ports of one user-space switch, on a shared machine:

| They differ in | Cache entries, 0.2.0 | Now | CPU for each, 0.2.0 | Now |
| --- | --- | --- | --- | --- |
| destination port | 2,003 | 2,004 | 113 to 140 µs | 130 to 171 µs |
| source port | 7 | 9 | 102 µs | 97 µs |
| source port, and the sender lets in UDP by port | 8 | 1,007 | 98 µs | 113 µs |

The last row is the price of trying a datagram as a reply, which reads its source port. One more rule in
such groups spares all the others. The first row was 4,002 at first: the port number was still in a
register at the second visit to the tracker, and so split the cache again.

## Rare cases

These details of [the manual](../docs/packets.md#connections) hold as of 0.8.0.

[Some IPv6 errors](ipv6.md#rare-cases) need the agent, and so do errors for a server that only a `remote_cidr` opens to its outside client.

Between two guests, UDP with equal ports, GRE and ESP have no client. If an end loses the ingress rule that let the other open such a flow, it may
open the flow itself. If the opener loses its egress rule instead, the flow [stays shut both ways](bugs/allowed-flow-blocked-by-revoked-reverse.md) until both have been silent for some minutes.

IPsec in UDP needs no floating IP. On the user-space datapath, only one guest of a router at a time reaches a host by SCTP, DCCP or UDP-Lite.

| After one switch has forgotten a connection | What happens |
| --- | --- |
| The second end forgets it before the first has had a packet of it, or a reply comes in fragments | It goes on only when the side that opened it sends again |
| The same, and the groups allow both directions | It goes on at once. TCP needs the rules for both directions from then on. For other protocols whoever speaks first counts as the opener, and [revocations go by that guess](bugs/revocation-goes-by-a-guess.md) |
| The receiver of a flow that was never answered forgets it, and then speaks first | The flow may need the rules for both directions from then on, since an end that has only sent does not know that it opened it. If the receiver's rule was revoked before it spoke, it opens a flow of its own |

A gateway makes its claims from what the port's switch has told it of the connection.

The user-space datapath keeps a TCP connection that it has learnt again for only 30 s, until each end has acknowledged a segment of the other.
