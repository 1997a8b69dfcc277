# Known faults and gaps

No run of this release has shown a lost change, or a table that is not a prefix. 0.3.0 could lose changes: see [restart-gate](restart-gate.md).
This page lists what is known to be wrong or unfinished.

## The 10 s bound

| what | where |
| --- | --- |
| **It broke** in `tern bench --scenario overload --targets leader,logical,chassis`: 4,854 changes took up to 10.9 s. The cause is not known. On the release's code, that scenario at 30,000 changes a second took 5.3 s at worst | [true-cost](true-cost.md#results) |
| With three or four clusters on 8 cores, 20 of 1,200 bindings to one switch took up to 12.3 s, and an import of 15,000 ports was not installed in 10 s. Both stories pass on the release's code with 8 cores to themselves | |
| On a slow host, 20,000 changes a second with retries took up to 26 s from their first sending, through 429s | [one-owner](one-owner.md) |
| By arithmetic, a cluster that is at its capacity, and suddenly drops to a quarter of it, can pass 10 s for what it has accepted | the same |
| Changes of up to 100 rules for a switch are not counted against it, so a stream of them can outrun one slow switch with no 429. Until an upgrade from 0.3.0 is finished, no change is | the same |
| The guarantee asks 25,000 rules a second of a switch. That is arithmetic, and was not measured on Open vSwitch | the same |
| `OverloadTest` fails on 8 busy cores: a refusal takes over 1 s at p99. Beside bullies, changes on other switches took up to 1.06 s, where 500 ms is wanted | the same |
| Of eight simultaneous moves of 19,900 ports on the same switches, those that could not end within 7 s get a 429. While the HTTP threads stay behind, all operators are refused alike | the same |
| In 0.3.0, a switch whose round trip suddenly rose to about a second could pass the bound. That run was not repeated | [separate-machines](separate-machines.md) |
| When only large frames are dropped at the leader, a change was seen to take 8.8 s, and a client that stays with one follower gets 503 for good. Not reproduced, and not mended | |

## Saved data and answers

| what | where |
| --- | --- |
| Old copies of most disks, on machines that also rebooted, start no new history. A clock that is set back can repeat numbers. If every cluster file is old too, an old majority goes on without the new members, in a new history | [restart-gate](restart-gate.md) |
| A recovery that is forced in the middle of an upgrade revokes no token. About 3 simulated runs in 100,000 ask for `trust-disk` though nothing was lost | the same |
| The check for running guests is a trial just before the save, so it is not atomic. A port that is deleted or disabled by name gets a warning, and needs no flag | [what-the-user-wrote](what-the-user-wrote.md) |
| The API, unlike a file, reads `null` in a rule as any. `trace` keeps the verdict `delivered` for a port that is not up, and says `not_up` beside it | the same |
| Writing back a stale read makes a resource again that was deleted since. A 429 for a tenant's kept answers says `Retry-After: 1`, and has no metric | [state-as-bytes](state-as-bytes.md) |
| The audit trail is each member's own, is not in backups, and omits tokens that were issued or revoked | [audit-trail](audit-trail.md) |
| A logical controller of the wrong release starts, and is never ready. Logical and chassis controllers still need a restart to learn of a new input controller | |
| `tern check` cannot judge a cluster after a forced recovery, as it needs every group from the first | |

## Hypervisors and guests

| what | where |
| --- | --- |
| Packets can cross tenants in [three windows](../docs/switches.md#limits-of-open-vswitch). One is new: a device that libvirt did not make, set up under a vanished one's name and label, gets that port's traffic until it is labelled again | [binding](binding.md) |
| `ovs-ctl restart` can put older rules back until a controller returns | the same |
| Among 200 hypervisors a blocked tunnel can take 80 s to show, and `up` does not change for it. Nor does it for an internal device that is set down | the same |
| The state machine keeps `iface_id` unique, not its 63-bit hash. vhost-user, and Open vSwitch before 3.0, were not tried | the same |
| A guest that fills the second half of the connection table before it is counted is not limited in time | [ordinary-hypervisors](ordinary-hypervisors.md) |
| A gateway whose uplink alone fails is not replaced. One that is cut off from the controllers, but alive, still answers ARP | [guests](guests.md) |
| A floating IP whose router has lost its way out still lets packets in. There is no path MTU discovery between a tenant's own networks | the same |
| After an agent restarts, a standby port also gets a shared address's packets, until the next announcement. A sender that lags over 60 s past a migration's end loses packets | the same |

## Speed

- The misses on one machine are in [figures-0.4.0](figures-0.4.0.md), and those on many in [ten-times](ten-times.md).
- An input controller stalls for up to seconds while its heap grows on a virtual machine. At ten times the size that sets the p99, and the thread for confirmations is two thirds full.
- The controllers take as many cores as 0.3.0's, which is 2.3 times the floor's.
- On 55 machines the p99 is two to four times the floor's, and far more if some machines of switches are short of CPU. Twins still call each other unfit there, about eight times a second.
- Applying a change takes 14 µs at 1.5 million ports, where 10 is wanted. The rules do not yet work on rows of primitive columns: see [state-as-bytes](state-as-bytes.md).
- A cluster is slow in its first seconds, and for six seconds after killed controllers return: see [cheap-groups](cheap-groups.md).
- On real Open vSwitch, the first packet takes 28 ms and a hypervisor 3.4% of a core, where 25 and 3 are wanted: see [binding](binding.md).
- Changes that are sent to an input controller on a slow path still pay its delay.
- This release was not run on 1,000 machines, at 60,000 changes a second, or against OVN.

## Tests and code

- Two tests were timed anew after they failed, and the [independent check](audit.md) found both looser. The migration tests plug the destination in before they count
  packets, so "loses no packet" is untested in the manual's order. The story `up_first` leaves 1 s on the kernel datapath, where it left 250 ms.
- `ForwardingTest.nothingCrossesTenantsWhileASwitchIsHeldBack` once lost count of its frames. Late renumbering by Open vSwitch is the likely cause, and is now waited for.
  With `-Dtern.seeds=3` it also fails to name a receiver. In both cases the frame stayed in its tenant, and the port seems to have moved off the held switch. 0.3.0 fails there too.
- Guests were namespaces and taps, never libvirt or QEMU. The packet model does not know NAT, DHCP, migration or shared addresses. Gateway failover and keepalived were not judged on the kernel datapath.
- The audit does not try `up` or forced recovery. Only their own tests do.
- The controllers' units have never run under systemd. `tools/kernel-test` was not run whole on this release.
- Main source grew by about 15,000 lines since 0.3.0. Admission, the chassis layer and the binding of interfaces were each meant to shrink, and each grew.
