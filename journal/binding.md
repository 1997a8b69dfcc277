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
| The agent is away during `ovs-ctl restart`, and a number changes hands | Stays. It needs state that a restart forgets and that fails closed. `ovs-save` keeps every rule and group, a port's flags fail open, and a table's action on a miss can be set only in OpenFlow 1.2 |
| The agent and both controllers are away | Stays. Nobody is left to notice |

## Finding a blocked tunnel

| option | why not |
| --- | --- |
| BFD, as OVN has it | It needs a port for each peer, and Tern has one port for all |
| Probe, and list whoever gets no answer | One dead hypervisor would list all its peers, and `tern drain` would find no healthy switch. So would a simulated peer |
| Also ping the peer's host, to tell dead from blocked | It misses a cut underlay, and still lists the peers of a crashed switch |
| **Probe, and list a pair only if each misses the other** | A probe is answered by a rule, so a block in either direction shows at both ends. A dead switch complains of nobody |

A switch probes 8 peers in 3 s, so a block between two hypervisors with 200 peers each takes up to 80 s to show.
