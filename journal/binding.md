# Binding interfaces on the hypervisor

## The problem

Up to 0.3.0, controllers renumbered each labelled interface to its port's [seat](seats.md). Three releases in a row found new faults in that.
Tests with real taps, in the order of libvirt's and Nova's steps, showed these in 0.3.0:

- Packets crossed tenants after a restart that forgot a muting, beside 1,600 old rows that slowed the guard, and for a name with a quotation mark.
- A guest lost its network after a soft reboot, because the guard had removed a label that Nova never writes again.
- Renumbering deleted a tap's qdiscs.

The cause was one: which device is which port is a local fact, and it was kept in a number that had five writers and was reused.

## Options

Only the third was built. The others were judged from the source of Open vSwitch 3.1, libvirt and Nova.

| option | why not |
| --- | --- |
| Mend the seats | The qdiscs cannot be mended, and each writer still needs its fence |
| Put each interface's number in the log | A reused name leaks for a whole commit, and for ever with no controller |
| **Rules name a hash of the label; a local agent maps hashes to numbers** | It needs Java on every hypervisor |
| An agent that does the seating | It still renumbers, and a handover must mute or wait |
| The third, with keys that the cluster allocates | The agent needs a feed from the controllers, and a reused key brings handovers back |
| The third, with entries that expire | A dead agent cuts off every guest |

`seats.md` had refused "one more rule for each plugged interface" because numbers are reused and no digest covers it. What it missed is that
libvirt labels a tap before it sets it up. So the agent maps only a device that is up, by a label that it read afterwards. A prototype leaked
in none of 65 reuses of a name. Without that test it leaked in 8 of 10, and OVN 23.03, which lacks it, in 10 of 20.

## How the agent differs from its prototype

| choice | why |
| --- | --- |
| It keeps a copy of the database, and proves it fresh with an empty transaction for each port that changes | The prototype read all rows and ports at each event, and waited up to 500 ms for a stopped database. The copy also tells bridges apart |
| An interface that the switch makes is known by a hash of its name | With a mere flag, a controller could not tell it from a stranger at its number |
| Both chassis replicas strike out stale entries, whoever drives | Striking gives nobody a packet, so it needs no authority, and no takeover delays it |
| Tern's zones are learned from table 24, and kept in a file | The old upkeep took every zone above 32,768 for its own. It also flushed only four a look, so eight ports a second outran it |
| Each switch of `tern up --ovs` has its own agent | It ends with its switch, and measurements then show a hypervisor's true cost |

The mark is 63 bits of SHA-256, while the state machine keeps the id unique. Only operators and compute tokens choose ids, so it was not
worth a second hash for each port in the apply thread.

## The windows

| window | outcome |
| --- | --- |
| The kernel's cached verdicts reach a guest that is replaced during `ovs-ctl restart` (1.2 s under emulation) | **Closed.** While the switch is away, the agent watches its devices in `/sys`, and empties the cache if one leaves. Nothing crossed in 4 tries. A restart with no such guest lost none of 1,802 datagrams |
| A tap is set up under an old row before it is labelled | **Closed for libvirt's MACs,** once the switch has missed the old tap. One random MAC in 32 starts as libvirt's do, so a row is held to its `attached-mac` only after it has had such a tap. Under emulation, with 250 ms between the taps, the switch once deleted and added the port in one step, and 4 to 10 datagrams crossed in each of 4 tries. With 2 s, none did. The story now scales that gap like its other waits |
| The agent is away during `ovs-ctl restart`, and a number changes hands | [Closed in 0.5.0](bugs/saved-rules-pass-packets.md), by a table's action on a miss |
| The agent and both controllers are away | Stays. Nobody is left to notice |

## Finding a blocked tunnel

| option | why not |
| --- | --- |
| BFD, as OVN has it | It needs a port for each peer, and Tern has one port for all |
| Probe, and list whoever gets no answer | One dead hypervisor would list all its peers, and `tern drain` would find no healthy switch. So would a simulated peer |
| Also ping the peer's host, to tell dead from blocked | It misses a cut underlay, and still lists the peers of a crashed switch |
| **Probe, and list a pair only if each misses the other** | A probe is answered by a rule, so a block in either direction shows at both ends. A dead switch complains of nobody |

A switch probes 8 peers in 3 s, so a block between two hypervisors with 200 peers each takes up to 80 s to show.

## Cost

Both releases ran on a quiet 32-core virtual machine, with 0.4.0 at `28eb242e`. The table has medians of three runs, and their ranges.

```sh
tools/ovs-bench.py /dev/shm/run --switches 200 --warm-up 200 --rates 100 --seconds 15    # alternately
testing/hypervisor/stories.py cost --release UNPACKED_RELEASE                            # all six side by side
```

| | 0.3.0 | 0.4.0 | target |
| --- | --- | --- | --- |
| From `add-port` to the first datagram, ms | 58.5 (56.7 to 60.4) | 27.7 (27.4 to 28.4) | 25 |
| Of that, `ovs-vsctl` itself | 18.0 | 17.2 | |
| A hypervisor's share of a core, % | 4.55 (4.52 to 4.68) | 3.43 (3.40 to 3.48) | 3 |
| Cores: all `ovs-vswitchd`, all `ovsdb-server` | 6.08, 0.27 | 5.77, 0.08 | |
| Cores: all scripts, or all agents | 2.77 | 1.00 | |
| Cores of the chassis layer | 1.19 | 0.97 | |
| Install p50, ms | 8.7 (8.6 to 8.9) | 8.2 (7.9 to 8.4) | |
| Install p99, ms | 20.0 (18.7 to 22.9) | 16.8 (16.4 to 21.4) | |
| Until an added port is up: p50, p99 | 17.9, 33.4 | 13.4, 27.2 | |
| The idle agent | | 0.07% of a core, 65 MB | 0.1%, 80 MB |

Both targets were missed. The first was set on a machine where 0.3.0 took 44 ms, and the prototype 20; the ratio is the same here.
These switches have no wires, so no tunnel was probed. The install times also contain the other changes of 0.4.0.

Seating was expected to explain most of the 1.7 cores by which `ovs-vswitchd` exceeded [0.2.0's](real-switches.md). It does not: only 0.3 went.
Not isolated, but new: each plugging writes the map, and so makes the switch check its cached verdicts once more, and three connections
read a table again after an edit. Taking the rule from the monitor's notice would spare those readings. The agents were under a minute
old, so part of their share is the compiler's.

The idle agent first took 0.25% of a core. A wake-up costs about 0.4 ms in cold code, so all of the cure was fewer of them. By each thread's share
beforehand: chores when they are due and not each second (0.10%), a pulse every 2 s (0.04%), and no periodic deflation of monitors in the JVM (0.03%).

The plan was to end with less code. The product grew by about 700 lines: the prototype had no upkeep, no probes and no watchdog.

## What was run

With real taps, no datagram crossed tenants in any story of `testing/hypervisor/stories.py` on the user-space datapath, or, but for the
case above, in those that need no controller on the kernel's. Two upgrades from 0.3.0 lost none of 19,445 datagrams. Under Debian's systemd, with no JDK installed,
the unit replaced the guard's, and the watchdog restarted a stopped agent.

## Rare cases

These details of [the manual](../docs/switches.md) hold as of 0.8.0.

**Attaching**

- Under systemd, `tern-attach` copies the release to `/usr/local/lib/tern`.
- It fails, and says so, if the user of `ovs-vswitchd` cannot read the three files: on Fedora and RHEL, give them to `openvswitch`. It also fails if the host lacks a datapath or Geneve tunnels: load the kernel's modules, or give `--datapath-type netdev`.
- Open vSwitch has only one certificate, so Tern cannot share it with OVN.
- If `fail_mode` changes, Open vSwitch drops its rules, and `flood_vlans` and the `no-flood` flags keep it from passing anything until the agent and a controller have mended that. `tern-attach --remove` clears them, with all else that is Tern's.

**After `ovs-ctl restart`,** the saved rules may allow what has been revoked if a change arrived after they were saved, or the agent was down or hung. Guests then wait until a controller with every saved change reconnects, in under a second.
If the agent was down or hung, that [needs a majority of input controllers](bugs/unwitnessed-restart-needs-a-controller.md).

**Plugging in.** A port is down again if its device vanishes, is set down, or is given the flag `no-forward` or `no-receive`. An interface keeps its number and its label, and Tern changes its qdiscs only for the port's limits.
The feeder comes a moment after the port is up. Sampling sees incoming packets there, as mirrors do.

| Case | What happens |
| --- | --- |
| Two interfaces have one label | The first keeps the port until it is unplugged, set down or gone |
| A device comes back under an old label, as in a soft reboot | It gets nothing until you remove its port and add it again, or give it another label. The agent logs that |
| The same, but it is libvirt's tap for the label's `attached-mac`, or its name has the label's first 11 characters, as under Nova | It is served at once. Where libvirt made the last tap, only the MAC counts |
| Open vSwitch makes the device, with `type=internal` or `tap` | Set it up too. In another network namespace it counts as up. Do not rename it there: on the kernel datapath, Open vSwitch then replaces it when any port is added |

**The agent**

- The rules know a port only by its mark, a hash of its `iface_id`. The agent keeps the marks in tables 240 and 241, and talks only to the local Open vSwitch. Only the services' process talks to the compute service and the resolvers. On a gateway it reads the switch's own key, to sign what it tells the other gateways.
- It mends the bridge's Geneve port, listener, `protocols`, `fail_mode` and prefix trees, and reports another Geneve port that would take Tern's traffic.
- It ends the bridge's OpenFlow connections when an authority leaves `ca.pem`, so that only the others' controllers come back.
- It probes the tunnel to each hypervisor with which this one shares a tenant, 8 of them every 3 s.
- While it is down, chassis controllers cut off a device that vanishes.
