# An ordinary hypervisor pays nothing for a hostile guest

## Problem

[Three protections](connections.md#sharing-a-hypervisor) were tested only with a hostile guest. Scripts that played an ordinary day showed their price.

| Protection | Price |
| --- | --- |
| A meter for each port's ARP and gateway pings | `ovs-save` saves no meters, so `ovs-ctl restart` could not restore the rules. With no majority the switch stayed empty. Meters were never deleted: 22,252 after short-lived tenants |
| 32,768 connections for each zone | A name server that had answered 40,000 queries refused TCP, unreported. Under any limit Linux walks the zone's list for a new connection: 9 to 14 ms with 30,000 held, against 0.03 ms |
| A flush of the zone of each port that leaves | Open vSwitch dumps the whole table in its main thread. With 500,000 entries, under emulation, it answered nothing for 5 s |

## Meters

A local helper could have made the meters before the restore, but only by editing `ovs-ctl`. And they closed one of two doors: a guest
that varies its packets floods the same slow path. They are gone, and `ingress_policing_kpkts_rate` is the remedy for both floods.
Old meters are deleted after each rewrite of a table. That needs no fence, since no rule names one any more.

The test of the ARP flood asserted the meter's rate, and then pinged from the flooder, whose meter could still be empty. It now asks what the
test of the other flood asks.

## The connection table

Only the last option was built.

| Option | Why not |
| --- | --- |
| No limit, no flush | Linux keeps an abandoned TCP connection for five days, and never evicts it. One tenant, or a few busy machines that left, would fill the table |
| A higher fixed limit | The walk grows with it |
| The controller flushes a zone when it is reused | The same stall, now when a port arrives. And a controller cannot see how full the table is |
| **`tern-upkeep` reads one counter a second, and acts once the table is half full** | Chosen. On the kernel datapath it counts and flushes in its own process |

Isolation never needed the flush. A connection's mark holds its port's key, and one with another mark counts for nothing. What is left is a
stale TCP window, for the same addresses and ports in the same zone, a whole ring of seats later.

The kernel counts only the connections that were opened under a limit. So a late limit means "this many more", and the list that it walks is
short. User space counts a zone only if it has a limit, at no cost, so there every zone has an endless one.

The first run on the kernel datapath filled the table with a third as many connections as expected: the host also tracks the Geneve
packets, one entry each way. Those are never answered, so the kernel evicts them, and the census leaves them out.

The price is the reaction time: a second, and the census. A guest that fills the other half of the table sooner than that wins until its
connections end. At the default size that half is two million.

## Certificates

`stream_ssl_set_key_and_cert` reloads only if the key *and* the certificate have changed, and forgets that the key had changed when it finds
the certificate the same. Touching the key whenever the certificate is newer would be worse: with a new key still on its way, Open vSwitch
would load half a pair. So `tern-upkeep` touches both, once they match.

## Leftover tunnels

`tnl_find` prefers a port that names its peer or key, on any bridge of the datapath. Such a port is reported and not deleted, since it may be
another controller's.

## Seats

A released number [rests](number-reuse.md) for 20,000 changes, and one change can release 2,000. So 17 changes could leave an empty switch with none.
Resting only spares a change the wait for a switch; the refusal of an unsettled number is what keeps tenants apart. A second pass that ignores
resting would cost 32,000 look-ups for each port. So from feature level 4 a change passes over at most 16 resting numbers, and then takes the
next. Ofports had the same fault at twice the count.

## Details of sharing the table

These details of [the manual](../docs/switches.md#connections) hold as of 0.8.0.

- A port is limited only if deleting the connections of ports that have left was not enough. Its limit ends when it is within its part, or the table is under 3/8 full.
- The agent looks once a second, or every few while the table has room for millions more, and takes some seconds to count a large table.
- For the kernel's table, it raises `nf_conntrack_max` and `nf_conntrack_buckets`, and never lowers them. For one in user space, it sets the datapath's size and its limits on fragments.
- If the database has a limit for any zone, the agent keeps its own there too.
