# VLANs and provider networks

## The problem

Both options of Neutron's install guide put guests on a flat or VLAN network, and Tern had only overlays. Its external networks needed a VLAN device on each gateway for each VLAN.
A prototype with hand-written rules had shown the way for guests: they reach each other by the tunnel, and only what is for no port goes to the local uplink.
Nothing here has been timed. The options that lost were reasoned, and not built, unless a row says so.

## A VLAN is a mark

All rules for the outside already name an uplink by its mark. So a VLAN gets a mark too: its uplink's, with the VLAN in the top 12 bits and bit 0 clear (`Vlans`).
The agent keeps three rules for each plain uplink, which move the VLAN between tag and mark, and name none. Neighbours, claims, notices and announcements needed no change.

| Option | Why not |
| --- | --- |
| A tenant's rules tag and untag, as in the prototype | Tenants share a VLAN, so their keys would clash. An address that has left could no longer be asked for |
| The agent writes rules for each VLAN in use | A change would not be whole when installed, and a new VLAN would need a living agent |
| Base rules under a fourth `SwitchFeature` | The three counts fill 63 bits. Under `GATEWAY`, every gateway would get the rules |
| The VLAN in the mark's low bits | `AgentReport.code` reads those. As it is, a VLAN has its uplink's code, and the failover needed no change |

Two answers went out by port number, and so would have lost their tag: the gateway's ARP reply, and the agent's neighbour advertisement. Both now go by the mark.
An uplink that is a VLAN device gets no such rules, so nothing is tagged twice. No base rule was added. Some have one more look-up, in a table that is empty on other switches.

## Every rule is the port's own

`ProviderPort` and `ProviderLink` have up to 19 rules for a port, and 14 more with IPv6, all on its own switch. So no other switch has to be up to date.
The port repeats its `PhysicalSegment`, so the limits can count these rules from the port alone. Rules for each network would be fewer, but go to the whole span, and tenants on one segment could not be told apart.

- **The filter sees the outside.** A leaving frame is addressed to `EXIT_MAC`, and one that enters gets the gateway's MAC as its source. That also erases any forged note.
- **The true destination** waits in the source MAC. The prototype used the stack, which packets lose that pass the agent. The first byte holds the filter's notes, so it waits in `ROUTER`.
- **The network is changed while it leaves**, so only a frame that `READDRESS` has prepared can get out.
- **What enters with a port's address is dropped**, for ARP and neighbour discovery too. The first build loaded every source for that, which caches a flow for each client. Now one rule of the subnet loads only a source within it. A rule of the port's would have missed its network's other subnets.
- **Router advertisements stay the agent's.** Passing on the router's own would need a flood. They must come from a link-local address, and operators mostly know only the router's global one. So the guest is told `fe80::` with the same low half, and two rules turn its solicitation into one for the real address, and the answer back.
- **The MTUs are equal.** At first a smaller one was allowed, since 1450 is the default. TCP worked, and a ping of 3,000 bytes did not: the machine's fragments were too large for the guest.
- **UDP port 6081 is barred**, as at a gateway.

## Sharing a segment

No physical switch sends a frame back, so two users of a segment on one hypervisor must meet there. Whoever sends calls `FROM_SEGMENT`, or `SEGMENT_LINK` for ARP and neighbour discovery, and then the agent's table.
A rule that takes the frame clears every register in a clone, and leaves the mark at 0, so the uplink gets no copy. The receiver pays for the clearing, so a gateway with no guest beside it pays one missed look-up.

| Option | Why not |
| --- | --- |
| Always send to the uplink too | Once a physical switch has forgotten the MAC, it floods two neighbours' traffic to the whole segment. ARP and discovery do go both ways |
| A rule for each outside address, to take frames from guests | Every gateway would get more rules. In its place the guest has two, which offer a frame for an outside MAC to table 0 |
| Let the agent's frames enter at table 0 | It would hear its own announcements and claims |

Addresses and MACs are claimed in the external network's scope, beside floating IPs. A released address waits for the port's switches, as a floating IP's does for its gateway.
The first build guarded a whole segment, which ruled out sharing. The second went by the address alone, as gateways do, but then one dead hypervisor would have held 10.0.0.5 on every VLAN. At level 9 a hash of segment and address stands in, and [from level 10](segment-owners.md) the address itself is kept.
A pair may be a machine's address, so only operators may give one. Ports that share an address on one switch each get the request for it, by their slots.

## Routers

Ports are routed on their own switches as ever. A next hop that is no port keeps the MAC that `NEXT_HOP` has loaded beforehand, which leads to the tenant's gateway.
There the router is an outside address that tracks nothing, so the agent's neighbours, announcements and claims serve it unchanged. The frame has no room for an IPv6 next hop, so the gateway looks the route up again.
Making the machines "the outside" was considered. But then the sender would not measure the packet against the MTU, and the gateway's errors assume a translation.

The agent asked for a neighbour from the packet's source address, which here is a guest's. It now takes the address from the outside MAC.

## Migration

What enters from the wire goes through `LOCATE`, so either switch relays it as it would a neighbour's packet. Delivering it at once on the destination would be one hop shorter, but a neighbour there sends before the guest has moved.
QEMU's RARP goes to the uplink. Until the binding has moved, the destination stores no SYN, so the guest's SYN-ACK is an unproven reply. No machine can prove it, so an arriving port may send a SYN-ACK by its ingress rules alone.
At first it could send any unproven reply. The packet model found in its 110th round that a guest with no egress rule could then send UDP anywhere.

## Under Neutron

Each flat or VLAN network is an external network in Tern. If it is not external in Neutron, it is open only to its own project. An external one gets a provider network only while it has guests, since their subnets must keep to more rules, and older networks would have gone into `ERROR`.

Release 0.7.0 had operators label an uplink with the network's id, and that must go on working, also for a new network. So the driver asks the gateways for both labels, and a network uses the shared uplinks until one of its own is heard.
An option would have been simpler, but wrong by default for either the old clouds or the new. For this, ports follow their external network to another label or VLAN, which the first build refused.
An agent reports only a label's hash, and a binding may come before Tern has the network. So `/v1/datapaths` takes the names to look for. A host whose agent is not heard binds, since a failed binding outlasts the outage.

The move from OVN still refuses guests on these networks, since its steps give only gateways an uplink.

## Tests

`ProviderNetworkTest` has real stacks, behind a second bridge that adds and checks the tags. `ProviderModelTest` plays the packet model with half of the guests on two VLANs that have the same addresses.
It is a run of its own, so that the other's seeds keep their stories. It does not draw two tenants on one VLAN. It found that a trace asked for the physical router on a subnet that has Tern's.
It also found that a guest's TCP connection to a machine died when an unrelated ingress rule was revoked. A gateway's vouched answer tells a port that its peer is the outside, and a machine's cannot, so the connection stayed a guess and was contested. Now the SYN itself settles that. A router has a rule for the same, but the test through a router passes without it.
A UDP flow that the groups allow in both directions is still contested, as between two switches that have both forgotten.

## What is left

- `ProviderModelTest` has passed only seed 0, in user space, once [a bug](bugs/routed-call-waits-for-a-migration.md) was fixed. `ProviderNetworkTest` [has run on the kernel's datapath](open-faults.md#the-suite-on-the-kernel-datapath). Nothing has run with a real VLAN device.
- Balancers and pairs with a MAC of their own are refused. A pair's MAC is lost where the source MAC holds the destination.
- A machine's gratuitous ARP reaches no guest, and no MLD report leaves, which a snooping switch needs. Both need a flood.
- A guest sees the gateway's MAC as the source of every machine's packet. One that answers to that MAC, and not by ARP, is not heard.
- A subnet always offers a default route, so a segment with no router cannot be told.
