# Limits on ports

## Problem

Nothing held a guest to a bandwidth, and one guest's cache misses [stopped all others' new flows](bugs/flood-stops-other-tenants-new-flows.md). [Meters](ordinary-hypervisors.md#meters) were ruled out earlier.

## Where a limit lives

It is a note in the rule that gives the port its seat. One dump then tells a port with no limit from a port with no rule, so an emptied table lifts nothing, and no count of rules changes.

The agent writes it into the database, and not straight to `tc`, since Open vSwitch replaces a device's qdiscs when it sets the device up, and restores its own with no agent.

**A wrong guess** was that the database could hold all three limits. Given a rate in bytes and one in packets, Open vSwitch 3.1 logs "adding cls_matchall policing action failed" and polices neither. So in that case the agent adds a filter of its own.

Measured at the receiver's interface for 20 s, after a restart of Open vSwitch, on Linux 6.1 under emulation, in one run:

| Limit | Arrived |
| --- | --- |
| 2,000 kbit/s out, TCP | 2,003 |
| 1,000 kbit/s in, TCP | 953 |
| 1,000 packets a second | 1,000 |
| the same beside a limit in bytes | 998 |

An earlier run counted what the receiving program read, and found 111 and 157 packets a second, and 871 kbit/s of payload in. That program was probably starved. High rates were not tried.
A later run, with the filter below, gave 2,013, 958, 1,000 and 1,000.

## Floods

| Option | Outcome |
| --- | --- |
| A default cap on packets for every port | Not built. A switch serves far fewer misses than cached packets, so a cap either protects nobody or ruins all |
| Cap whoever has most cached flows, from 8,000 packets a second down by quarters | Built. Under emulation it took 36 s to the first cap, and 56 s to one that was low enough. Each step read the whole cache, which a flood makes large |
| Sample 500 cached flows, and begin at an eighth of the misses that the switch has just served | Built as `experiments/flood-guard.patch`, and left out, since its test never passed |

That last one had three runs, all under emulation on an overloaded machine:

| Run | Outcome |
| --- | --- |
| A bare switch with one rule | Capped after 20 s, at 582 packets a second. Nothing was lost until the cap ended |
| Beside a cluster | No cap was reported, and after 20 s all three switches stopped answering. The cause is not known |
| The same again | Capped after 9 s at 1,531, and after 15 s at 339. The other tenant got a ping through, and then still lost one of its checks |

No such cap can cover a flood's first seconds.

### A filter on the queue

Every cap acts on the interface, where nothing tells a miss from a cached packet. But each queue is a netlink socket, and the kernel runs a socket's filter before it queues a message.
So the agent borrows the switch's sockets by `pidfd_getfd`, and attaches an eBPF program that reads the miss's interface, or its VNI.

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| Where to act? | The socket's filter | Queues for each port, set behind the switch's back. It writes a dummy queue into the actions of ARP and pings, and every `ovs-dpctl` sets the mode back |
| How much may a sender have? | Less than the room that is left | A rate. It depends on the machine, and any rate fills the queue of a switch that stalls. A fixed share, which a few floods together use up |
| How does the filter know the room? | It counts down, and the agent corrects it from `/proc/net/netlink`: every 20 ms while misses come, and not at all otherwise | Reading the socket's own count, which needs the kernel's layout and a helper that only GPL programs may call |
| What if the agent hangs? | The filter admits everything after 1 s | Going on, which would soon stop all new flows |

**A wrong guess** was that half a queue is harmless. Nothing was lost, but a flood kept 4 MB waiting, another tenant's gateway ping took up to 2.4 s under emulation, and two of three tests ran out of patience.
So the room that is offered now halves while a backlog stands, down to 1/32 of the queue. The flood then kept about 0.2 MB, the slowest of 24 pings took 93 ms, and the three tests passed. That is one run of each, on a shared machine.

A test that purged the cache in a flood ended `ovs-vswitchd`. Its log was not kept. Upstream has since fixed a race there, which a bare switch with no filter logs too.

**Cost.** The agent wakes ten times a second on a kernel datapath. A burst from one sender loses packets at [a third of a queue](bugs/outside-flood-shares-one-allowance.md) where it did at a whole one: by the filter's count, after about 1,700 small misses with a queue of 8 MB.
While the agent is stopped, the room is not given back for up to that 1 s. Rates on real hardware were not measured.

**What stays.** A flood still takes CPU from the switch, and room in its cache.

## What guests share

These details of [the manual](../docs/switches.md#what-guests-share) hold as of 0.8.0.

| On a hypervisor or gateway | What one guest can take |
| --- | --- |
| The kernel's queues of cache misses | [A share](../docs/switches.md#new-flows) |
| The connection table | [A share](../docs/switches.md#connections), once it is half full |
| The threads of `ovs-vswitchd`, its cache of flows, the uplink and the tunnel's NIC | Anything, unless its port has [limits](../docs/guests.md#limits). In user space one thread serves the interfaces in turn |
| The user-space datapath's one sending socket | Nothing that lasts, since no port is shaped there |
| The datapath's room for incomplete datagrams | All of it |
| The switch's queue to the agent, and the agent's thread that answers | A rate for each port or outside address: 20 a second for DHCP, 500 for each MAC's solicitations or ARP replies, and up to 10,000 for relayed packets. The switch drops the rest. Many ports together can still fill that queue |
| The agent's 32,768 associations, and its 2 MiB each for their fragments and for balancers' | What others leave, since the port that has most gives way |
| The packets that wait for a neighbour's MAC | 16 packets or 24 KiB for each neighbour |
| A gateway's 4,096 known and 256 wanted neighbours | All but the physical routers. Another tenant's neighbour is then asked for again |
| The services' device, sockets and heap | [A rate, and a number of open requests](../docs/metadata-and-names.md#bounds) |
| The thread for health checks, and its 4,096 checks | One connection for each check. The tenants with most checks go short |
| The threads that send advertisements and announcements, and nudges after a failover | Its turn, at 512 and 5,000 a second |

ARP requests and gateway pings wait in the queue of cache misses too. Flows that the kernel has cached do not pass there. One sender gets at most half, a second half of the rest, and so on.
A sender is an interface, an uplink too, or a network behind the tunnel. Its share is split in the same way among the MACs that it sends to, so a flood to one outside address leaves room for the others.
The agent attaches its filter within 2 s of its own start, or that of `ovs-vswitchd`. Where there is no filter, an `egress_kpps` still holds a guest back.
