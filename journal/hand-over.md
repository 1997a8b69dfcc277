# Handing a migrating guest's connections over

## The problem

A guest's new switch knew none of its connections, and leaned on [the other end's](connections.md). If that had forgotten too, an idle connection [stalled](bugs/connection-stalls-when-both-ends-forget.md),
or [outlived its rule](bugs/revocation-goes-by-a-guess.md). A physical machine has no switch to vouch for it at all.

## The design

Only the kernel's tracker takes entries, so this is for the kernel datapath. No rule for packets changed.

1. From step 1 of a live migration to step 3, the port's rule for relayed frames has a note on both switches: the zones, and the other's tunnel address.
2. The destination's agent draws a secret, and asks the source through the tunnel, every 200 ms. The frames pass for ARP in network 0, as the tunnel's probes do.
3. The source lists the zone by netlink, and sends its entries with their marks and labels, 32 frames at a time. It then follows the kernel's events every 20 ms, and lists again every 10 s.
4. The destination adds them to its own zone. An entry is only a memory of who opened a connection, so today's rules still judge each packet.

Nothing that a guest or an uplink sends enters the tunnel in network 0. A machine on the underlay that forges frames lacks the secret, and a forged request is answered to the true destination.

| Question | Answer |
| --- | --- |
| The destination has an entry already | The source's replaces it if packets went both ways there, since the guest spoke there first. Otherwise the source may have seen only the answer to a flow that the guest opened after it moved |
| An entry ends at the source | Nothing is sent: the guest may be using it at the destination. A closing TCP state is sent like any other |
| The destination sees half of TCP until the guest comes | Its entries check no windows, like any that the kernel picks up |
| A handshake is under way | The entry is sent as open. As `SYN_SENT` it could arrive just after the guest's SYN-ACK, and the client's ACK would be invalid for good |
| An agent restarts | The source numbers on from the request. A new destination has a new secret, and gets everything again |

## Options that lost

The first ran in a prototype, and the others were reasoned.

| Option | Why not |
| --- | --- |
| Import by OpenFlow: an empty segment each way through `ct(commit)` | By Linux's source, the made-up acknowledgement would stay in the entry, and half of all real resets would count as too old. It needs a made-up packet for each protocol, and sets no timeout |
| Rules that copy the guest's packets to the destination's tracker | It needs no agent, but an idle connection sends nothing, and a busy guest's traffic would double |
| Listings alone | Before 6.8 Linux lists the whole host's table each time, so the last seconds' connections would be late |
| Through the controllers | The agents' link to them carries short notes, and they would need room for a guest's whole table |

## What it does not do

**No guess could be deleted.** The plan was that a packet with no entry would then simply be a first packet. But the rules are the same on both datapaths, and claims also carry connections through a gateway's failover,
a restart or a migration in user space, and an upgrade from rules 7. The manual promises all of those.

Step 1's wait does not wait for the copy. A guest's memory takes longer to move than its entries, and a copy that comes late still replaces a guess. One that has not come by step 3 is lost, since the source's zone is then emptied.

## Tests

`HandOverTest` runs on the kernel, and has the other end's switch forget. `ProviderNetworkTest` has idle connections with a physical machine. `HandOverProtocolTest` plays both agents, with lost and reordered frames, restarts and a forged frame.
