# The full mesh, or relays

**Problem.** Each port has two rules on every switch of its tenant. With 100,000 ports that is 200 million rules on 1,000 switches, and a billion on 5,000.
Either the mesh is [made cheap](large-tenant-mesh.md), or hypervisors keep only their own ports, and send the rest to relays that each hold a slice of the addresses.

`experiments/relays/run` made the figures of single switches, on a quiet 32-core AMD EPYC machine. Ranges are of three runs.
The switch is Debian's Open vSwitch 3.1 in user space, with dummy ports and two revalidators. **The kernel's datapath was not measured.**

## The limits of each layer

A rule is 136 bytes in a bundle, and its deletion 88. The last column is from [the scenario `giant`](figures-0.7.0.md#a-giant-tenant), with three nodes a layer, and includes the other tenants.

| Layer | Grows with | On paper, for 100,000 ports | Measured, for each node |
| --- | --- | --- | --- |
| input | ports | 13 MB of operations. 20,000 more in 5 s are 4,000 changes a second, a fifth of what it takes | 1.0 to 1.1 GB, 1.3 cores |
| logical | ports | 700,000 distinct rules, about 90 MB. If each takes 2.5 µs, one thread compiles all in 2 s, and a subnet in 70 ms | 0.5 to 0.6 GB, 0.3 cores |
| stream | ports × chassis nodes | up to 40 MB of span-wide rules for each node that loads | |
| chassis, memory | ports | 80 MB, for any span | 1.1 to 1.2 GB |
| chassis, bytes | **ports × switches** | to fill all: 27 GB on 1,000 switches and 136 GB on 5,000, or 7 s and 36 s on three lines of 10 Gbit/s | 8 to 11 s, on loopback |
| chassis, bundles | **changes × switches** | 100 changes a second, at 23 µs a bundle: 2.3 cores on 1,000 switches and 11.5 on 5,000, until bundles merge | 1.6 to 1.7 cores |
| switch | ports, and changes | 200,000 rules; a bundle for each change anywhere | below |

Only the bold rows multiply, and they divide among chassis nodes. The upper layers cost the same in both designs. A tenant is not split among logical shards, so its one compiling thread is the next limit.

## Real Open vSwitch with 200,000 rules

All bundles are fenced and monitored, as a controller's are.

| | Time | Silent in the commit | Resident afterwards |
| --- | --- | --- | --- |
| its own 101 ports: 1,190 rules | 13 to 16 ms | | 23 MB |
| the rest of the tenant: 27 MB in one bundle | 2.0 to 2.3 s; later fills 1.2 to 1.4 | 0.2 to 0.3 s | 256 MB |
| a bundle of one rule, p50; p99 | 0.7 to 0.8; 1.7 to 2.6 ms | | |
| the same on the small table | 0.5 to 0.6; 1.0 to 1.9 ms | | |
| a subnet: 16,000 flow-mods | 0.18 to 0.19 s | 55 ms | 257 MB |
| a dump: 35 MB | 0.49 to 0.54 s | | |
| a dump of one cookie in 32 | 46 to 48 ms | | |
| deletion, one by one | 1.3 to 1.4 s | 0.3 s | 444 MB, after the traffic below |
| deletion by two masks | 95 to 98 ms | all of it | it gives nothing back |

So the table's size is bearable. **The rate of changes is what hurts.** Every bundle has all cached flows translated again. Here guests sent on each conversation every 5 s:

| Conversations | Bundles a second | Revalidators' cores | Cached flows | A bundle's p99, ms |
| --- | --- | --- | --- | --- |
| 1,000 | 0 | 0.02 | 2,000 | |
| 1,000 | 100 | **2.0**, all that they have | 2,000 | 1.0 to 1.3 |
| 10,000 | 0 | 0.11 | 20,000 | |
| 10,000 | 1 | 0.54 to 0.57 | 20,000 | |
| 10,000 | 100 | **1.9** | **2,800 to 8,500** | 3.6 to 5.8 |

A flow takes about 23 µs. Once a pass takes over 250 ms, Open vSwitch drops flows with under five packets a second and does not translate them. That fits the last row,
where their packets missed the cache, and the main thread went from 0.5 to 0.8 cores. A small tenant does the same to its few switches. A giant does it to all of them, and is busy more often.

One difference from the simulated switch came to light: a deletion by mask can overlook a rule that the same bundle added, since new subtables are published at its end.
A mask of all ones uses an index of cookies, and does not. The fence depends only on that, and on rules from before the bundle.

## The relays

`relays.py` runs Tern's own pipeline on two hypervisors and two relays, with five more rules on a hypervisor, two more for each of its ports, and two on a relay.
The last three bits of an address pick its slice. The sender's identity and security group travel in Geneve options. BFD, every 100 ms, picks the relay.
It checks ARP, 625 switched and routed pairs in both directions, and that a port outside the group is refused. No controller takes part.

| | Mesh | Relays |
| --- | --- | --- |
| rules on a hypervisor; its memory | 201,000; 260 MB | 1,400; 23 MB |
| the tenant's first ports there | 1.2 to 1.4 s | 8 to 12 ms |
| a relay for an eighth | | 25,600 rules, 52 MB, 0.15 to 0.21 s |
| the tenant's rules on 1,000 switches, computed | 200 million | 1.3 million |
| bundles when a port migrates, computed | 1,000 | 4 |
| round trip, p50 | 1.1 to 1.2 ms | 1.8 to 2.0 ms |
| CPU of all switches for a packet | 1 | 1.5 |
| when a third machine dies | nothing | 0.29 to 0.33 s of silence for its slice |

Packets went one at a time through dummy ports, so only the ratios of those times mean anything. If each port sends 10 Mbit/s, relays carry 1 Tbit/s: twenty lines of 100 Gbit/s, with their spares.

**The wrong guess** was that only forwarding needs the remote port's rules. The first prototype delivered requests and dropped every reply.
Tern judges each packet of a connection by today's groups, and sends a reply only to the port that opened it. A sender behind relays knows neither. The prototype passes replies unjudged,
cannot apply an egress rule that names a group, and carries one group of a possible 16. A product would have to move those checks to the receiver, and do it again for fragments, shared addresses, migration, the way out and IPv6.

## Choice

**The mesh.** It meets every required time at 100,000 ports on 1,000 switches, adds no hop and no machine whose death stops traffic, and keeps one meaning of the rules for tenants of every size.

**At 5,000 switches it does not meet them yet.** In one run of [the region](region.md), a port's change had a p99 of 1.3 s, and the subnet's move was refused for its size.

It costs each hypervisor 240 MB for such a tenant, and its revalidators' cores while that tenant changes many times a second. Relays become the better design when several giants share
the same hypervisors, past about 500,000 ports, where a fill nears 10 s, or when steady churn meets tens of thousands of cached flows. A longer rest between a switch's bundles is the cheaper thing to try first: one a second cost half a core.
