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

No such cap can cover a flood's first seconds. The patch also asks `ovs-vswitchd` for the count of losses, on a thread with other chores. A next attempt should ask the kernel, from a thread of its own.
