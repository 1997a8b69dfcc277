# Taking a cloud over from OVN

**The problem.** A first move by hand stopped all traffic between hosts until OVN's tunnel ports were deleted, and routed traffic for 51 s more,
since guests had cached the MAC of their router's port. Nothing led back.

## The router's MAC

| Option | Verdict |
| --- | --- |
| Tern's routers take Neutron's MAC | Needs a stored field, a rule for each subnet, and an end to the constant that the base rules and the agent match. Not built |
| The rules route any frame to an unknown MAC | A change of the rules for a few seconds of a cloud's life, and no help on the way back. Not built |
| Neutron's ports get Tern's MAC beforehand | OVN's guests would then have the same 50 s. A network with two routed subnets cannot have one MAC twice. Not built |
| **Tell each guest** | Chosen. It serves both ways, and touches neither rules nor state |

Only Neutron knows each guest's gateway and both MACs, and only the host can reach the guest. So `neutron-tern announcements` prints whole frames,
and `tern-attach` sends those of its own interfaces in one bundle, knowing nothing of them. IPv6 needs three frames: the default route names the router's
link-local address, which changes too, so the new router is advertised and the old withdrawn.

## All hosts at once

Both use Geneve, with other meanings for a network's key. A bridge between the two would be a project of its own, so the hosts change together, and the gap is their spread plus what one takes.
In that time a host of OVN's could send into whichever of Tern's networks has the same key. OVN marks its option as critical, so `tern-attach` deletes the option's mapping, and Open vSwitch drops such packets.
Neutron changes first: OVN forwards on without it, and so does Tern on the way back.

| Longest gap, in seconds | To a floating IP | In a network | Routed | Routed IPv6 | By source NAT |
| --- | --- | --- | --- | --- | --- |
| To Tern, Neutron 29 | 4.4 | 4.0 | 4.0 | 3.9 | 3.9 |
| Back to OVN | 1.5 | 0.9 | 1.0 | 0.9 | 1.4 |
| To Tern, Neutron 21 | 4.3 | 4.3 | 4.2 | 4.2 | 4.2 |
| Back to OVN | 2.6 | 1.0 | 1.0 | 1.0 | 2.5 |
| To Tern, Neutron 26, beside a run of tempest | 7.2 | 6.9 | 6.9 | 6.8 | 6.9 |
| Back to OVN | 1.7 | 1.3 | 1.3 | 1.2 | 1.7 |

Each row is from one run of `integrations/neutron/test --on DEBIAN ovn`, with three hosts and the user-space datapath on four cores. No forbidden ping arrived, and an SSH session lived through both moves.
The way in is the longer, probably since the agent starts only after ovn-controller has removed its tunnels. The kernel datapath and systemd have not been tried.

## Later Neutrons

Tests for 26 and 29 run in roots of their own (`tools/debian-root`), which take 3 minutes to make. CI has only 21, since Debian's unstable changes under it.

- **26 would never have delivered a change.** Its `neutron-periodic-workers` leaves out workers that want a process. There they are threads now.
- **MariaDB 11.6 changed what a locking read does** to a row that is newer than the snapshot: error 1020. The driver's admission rests on such reads, so it turns `innodb_snapshot_isolation` off for its sessions and Neutron's.
- **`port_forwarding` loaded Neutron's own routers over Tern's,** as its requirement, in 21 too.
- Wrong guesses: OVN's tunnels seemed broken, but they name a `local_ip`, which needs the system's routes that the tests had turned off. And a restarted Neutron on OVN hung, since it keeps its start time in a file named by a process id, which a namespace repeats.

With real Nova, tempest first ran on 29. Of its plugin's scenarios 30 passed, and of its own 13. All others were skipped or refused with a reason, but one, whose [tap stayed down](bugs/user-space-switch-sets-a-new-tap-down.md).
The list of expected refusals was completed after that run, and [the later runs](neutron.md#runs-under-real-nova) have it. Of the part `long`, only the manual, OpenTofu, recovery, migration and the burst have run in a root, and only on 21.

## Port forwarding

A balancer needs a port on its members' network. A small hidden subnet for each floating IP would need ranges that no two share, and so an allocator. A port in Neutron costs one address, and Neutron allocates it.
A worker makes and removes these *doors* by comparing, and not in the request, so a crash leaves none missing, and forwardings that come from OVN get theirs too.

## A burst of ports

`tests.long.test_burst`, once, on Neutron 21 with two API workers and four clients, on four cores of a busy machine. Each time begins where the one before has ended.

| Ports | Neutron has made them | Tern has them | Plugged in and up | Nova has heard |
| --- | --- | --- | --- | --- |
| 10 | 3.7 s | 0.02 s | 0.17 s | 2.2 s |
| 200 | 69.5 s | 0.02 s | 0.58 s | 22.1 s |

Delivery keeps up, and the worst gap is Neutron's API, which took 0.5 s of processor time for each port in a profile of 60. Nothing was changed. Two leads from that profile, which ran starved of processors:

- There was no deadlock, but a quarter of the requests' time went to `capture`'s marking, mostly waiting for rows. Neutron makes one subnet's ports in turn anyway. The driver also makes each binding wait for that turn.
- Of the processor time for a status, 62% is Neutron's `update_port_status`. Every server writes statuses in the same order, so more servers should not speed them up.
