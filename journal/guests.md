# What a stock guest needs

A guest got no address and had no way out, so nobody could put a tenant on Tern. The aim was the least that changes that, through the same log and
bundles, at next to no cost to the usual port change. [The manual](../docs/guests.md) says what was built. Options without figures were
weighed on paper, and not built.

## What it costs the main job

| Rules | Before | After |
| --- | --- | --- |
| a port, on each switch of the span | 2 | 2 |
| a filtered port, on its own switch | 4 | 4 |
| a subnet | 5 | 5 |
| a switch's base rules | 103 | 159 |

The base rules are written once: 224,000 more on 4,000 switches. A subnet whose router, gateway or options change now also rewrites one rule for each port,
and is priced so. Install times were not compared with and without this work alone.

## DHCP

| Where the options go | Further rules |
| --- | --- |
| a rule for each subnet | 1 for each subnet, on the whole span, and sent again to each switch that joins |
| registers that the subnet's routing rule loads | none, but routes do not fit, and every routed packet carries them |
| **a note in a rule for each port** | **none**: table 0 now loads the sender's address, so one rule admits both IP and ARP |

The MTU is the network's, and rules of a port read only its subnet. It has a rule of its own, and only if it is not the default.

The note is left out of a rule's shape, or each new port would have cost its switch a second round trip. Open vSwitch dumps the action's id with a length
of 8, and takes 6 as well. With 6, every rule looked edited to the audit; the test that reads rules back found it.

Only broadcasts and frames for a gateway are tested for port 67. Otherwise the switch would cache a verdict for each UDP port.

A lease trades two times: how long a guest outlasts its agent, and how long a moved subnet is dark. Early renewal separates them for clients that obey it.
BusyBox's does not, so the lease is 10 minutes.

## Live migration

| Option | Why not |
| --- | --- |
| Senders copy to both switches, as in OVN | It rewrites the whole span twice, and a sender that lags from before the start loses everything |
| The destination is an extension cord, and only the source filters | One tracker, but four mixes of old and new rules at the end, and the source's crash takes the VM along |
| **The source delivers and relays** | |

The start writes two switches. The source goes on relaying after the end, so it must stay in the span: that is `migrated_from`. Leaving it set was
rejected, since a drained hypervisor that is switched off would hold up its former tenants' waits. The leader clears it by an ordinary change, so the
checker's replay needs nothing new.

Relays with the port's own MAC could loop between two switches that disagree. A relayed frame is addressed to a seat instead, and ends there.

The destination sees one half of each connection. A tracker that remembers that half would reject the rest once the VM arrives. So it
remembers no incoming TCP until the migration ends.

**A wrong guess.** The tests now and then lost one ping. We blamed bursts of TCP in a full queue, and it came back without them. Pings every 0.5 ms then gave:

| Meanwhile | Lost |
| --- | --- |
| 200 starts and ends of a migration | 0 of 11,065 |
| the same, with the caches purged each time | 0 of 5,932 |
| taps made and removed, that never join the switch | runs of about 8, across the tunnel |
| taps made, plugged and removed; pings within one switch | 0 of 12,482 |

So user-space tunnels drop traffic for 4 ms when a device of the host changes, with no part of Tern involved. A static route did not help.
The tests now plug the destination before they count.

## The way out

A tenant compiles from its own resources, so routers and floating IPs repeat the external network's fields, as ports repeat a tunnel address.

| Choosing a gateway | |
| --- | --- |
| one for each external network | a failover moves every tenant |
| stored for each router, and kept | a floating IP must find its router's, and after a round of reboots all sit on one switch |
| **the best score of tenant and switch, among those not down** | needs no state; but tenants also move back, which breaks source NAT a second time |

Each outside address has its own zone, and a new one for each use. With the router's zone, a deleted floating IP's connections would have gone on sending from an
address that another tenant has by then. Floating IPs are tracked too, since a plain rewrite leaves the inside of ICMP errors untranslated.

For the same reason the agent sends "fragmentation needed" from the packet's destination, back through the tracker.

A gateway that is cut off from the controllers, but alive, still answers ARP. Having it yield to a newer announcement was left out:
a late announcement from a lagging switch would silence the right one for good.

## Shared addresses

| Option | Why not |
| --- | --- |
| Record the owner in the log | Three layers must carry the news, and the address cannot move in a controller outage |
| Flood gratuitous ARPs | It needs a list of each network's ports on the whole span, rewritten with every port |
| **One fixed MAC; copy to each sharer's switch, whose agent knows if it stands by** | The standby's host receives the traffic too |

Stale ARP caches of ordinary addresses are mended by switching on the destination IP, which costs no rule for any port but an appliance.

## Measured

In user space, with namespaces for guests, on 8 cores of a busy machine. [The program](../experiments/guests/PlugTime.java) made 100 tries of each, and its times include starting `ovs-vsctl`.

| Until the first answered ping | p50 | p99 |
| --- | --- | --- |
| from plugging a bound port | 22 ms | 25 ms |
| from binding and then plugging it | 35 ms | 40 ms |
| the same, beside a stopped hypervisor of the tenant | 36 ms | 41 ms |

A gateway that was stopped was replaced in 2.3 and 1.2 s, with one tenant on it. Among 400 simulated switches, one with 80 tenants was replaced on all of them in 1.3 and 2.0 s.
keepalived's address was dark for 0.14 s in three runs, with no controller,
when its master was told to stop.

Not tried: libvirt and QEMU guests.

## Rare cases

[The manual](../docs/guests.md) gives the rules. These details of them hold as of 0.8.0.

**DHCP**

- The port's rule carries the answer, and the agent sends it. Requests must come from the port's own MAC. With `dhcp: false` they are dropped, like any broadcast.
- A port may ask 20 times a second, in bursts of 40. Past that its switch drops its requests for a second or two.
- A stall of over 5 s can [trip systemd-networkd 252](bugs/networkd-stops-renewing.md) in its first 10 s, on a subnet with no router, or with `ClientIdentifier=mac`. It then renews no more, and takes its address afresh when the lease ends.
- dhclient [takes routes only with a new lease](bugs/later-router-strands-dhclient.md), so restart it when its subnet gets a router, `host_routes` or services. If the `gateway_ip` changes, Tern makes it take a new one, which also clears the interface's other addresses.
- A moved subnet's guests are cut off until they ask again by broadcast, since renewals go to the old gateway.

**IPv6** has [its own entry](ipv6-guests.md#rates-and-times).

**The way out**

- 127.0.0.0/8, 169.254.0.0/16 and 224.0.0.0/3 belong to the physical network itself. A hypervisor would take UDP to port 6081 for tunnel traffic, so replies to it are dropped too. An uplink carries one network, so a VLAN needs a VLAN device.
- Replies do not go to a port that has the asker's address later.
- A floating IP uses the way out of its port's router. While that is taken away, nothing passes in either direction. When a port loses its floating IP, its answers leave from the router's address only if an egress rule for all ports allows them.
- An address leaves by the physical router of its own range. A router reaches the first range directly, and each in which it has an address or a floating IP.

**Failover**

- The new gateway announces the addresses by ARP. The former one gets its tenants back only with its agent running.
- The agent prompts up to 4,096 TCP connections through a router's address, in vain if the guest's own firewall drops stray segments. If two guests had used one source port to one server, a connection may have to be opened again.
- A missing uplink, or one with no link, loses the gateway only for that external network. That is noticed while its agent is down too. Another interface with the label and a link keeps it.
- A gateway that only refuses new rules stays.
- A cut-off gateway that has yielded passes nothing for the routers that have moved, until a controller reaches it. If the cluster was restored meanwhile, it yields even while its agent is down.
- If the new gateway runs out of seats, the addresses that find none stay behind. No other limit stops a failover.
- Gateways broadcast their addresses and IPv6 prefixes every 2 s. A restored cluster sends plain probes for duplicate addresses as well. While a gateway's agent is down, its controller broadcasts for it.
  A switch with TLS signs the frames, and while its agent runs it believes only signed ones.

**Packet sizes**

- A gateway measures what comes in against the network's `mtu`, and what goes out against the external network's. The sender's switch measures what it routes to a network with a smaller `mtu`.
- On the user-space datapath, all such fragments for a filtered port on the measuring switch itself pass through the agent, and count towards the 1,000 a second. So do a guest's pings while another's use the same id.

**Limits**

- The burst is at least 1 Mbit or 1,000 packets. Frames count whatever their way, ARP and DHCP too. A large segment that the guest leaves to its NIC is one packet.
- They [travel in the port's rule](limits.md#where-a-limit-lives). Open vSwitch may undo an `egress_kpps` beside an `egress_kbps` when it sets the device up again, which is why that needs the agent. Tern does not touch the policing and QoS of ports with no limits.

**Live migration**

- At the destination, a tap gets packets from its first frame on, which is QEMU's announcement, or else from the patch of `switch`. Any other device gets them from the patch of `migrating_to`.
  For an emulated guest under QEMU 7.2 on a busy machine, [the pause took about 20 ms](holding-devices-back.md), and the agent heard that frame in 1 to 10 ms.
- The source delivers each packet and also passes it on, so other switches need not be up to date. Clearing `migrated_from` gives the port a new revision.
  If a second migration begins before that, the first source goes on relaying too, and shows among the port's `earlier_sources`, which holds up to 15.
- The user-space datapath drops tunnel traffic when a device changes because it then reads the host's routes again. It also drops a tunnel's first packet, while it asks for the other end's MAC.

**Address pairs**

- A connection of a pair's address belongs to the guests that had the pair when it last sent.
- Replies through an appliance need no rule if it has or lists their destination, and they return through [a network that the request foresaw](bugs/answers-need-a-rule-on-an-unforeseen-network.md).
- The limit of 16 ports of a subnet also holds for any other single IPv4 address.
- All that list a shared address get its packets until one has announced it, once that port has left, and after 5 s without word from the owner's agent. That tells the others each second, so a port that joins stands by within that time.
- An agent or a switch can miss an announcement, as in a restart, a partition or a port's move. Agents then ask the guests by ARP probes, for up to 30 s. The address goes to the one that answers, or to the last known announcer if none does.
  If two answer, and the switches have not counted who announced last, both may get the packets, or only the former owner, [until the next announcement](bugs/unheard-announcement-is-not-followed.md).
- Replies to a shared address go to whichever of its ports has it. When ports join or leave, those through a router's address may wait until the guest sends again.
- Neighbours see a shared address at a MAC of its own, which never changes. A pair's `mac` is for a guest that uses another MAC with the address.
