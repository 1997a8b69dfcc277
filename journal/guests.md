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
