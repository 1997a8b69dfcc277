# Knowing an interface by its id

Release 0.4.0 replaced seating with [an agent](binding.md).

## The problem

In 0.2.0 a port's rules matched its `ofport`, and the hypervisor had to plug the interface in at that number. With real TCP/IP
stacks, an interface that was left to choose its number read another tenant's datagrams and connected to that tenant. So did a tap
that stayed plugged after its port was deleted, and one that outlived a restore.

Hypervisors name a port in `external_ids:iface-id`. OpenFlow cannot match that, and `ovs-vswitchd` does not even read the column.

## Options

Only the last was built. The others fail on paper.

| option | why not |
| --- | --- |
| Learn each interface's number, and compile the rules for it | The number must go through the log, or the rules stop being a function of it. Plugging then costs a commit, and Open vSwitch can hand the number to a stranger while controllers are down |
| One more rule for each plugged interface, written outside the log | The same reuse of numbers, and a table that no digest or checker covers |
| **Rules for a number that Open vSwitch never chooses; move the interface there** | `alloc_ofp_port` stays under 32,768. A new interface matches nothing, with or without controllers |

## Where a seat's owner is kept

| option | cost |
| --- | --- |
| A record for each port, from the logical layer | A second kind of state in both layers. A replica that has just loaded cannot tell whether the *switch's* table gives a seat to an earlier port |
| A rule of its own | 60,000 more rules, and one more write for each port change, also on simulated switches |
| **A hash of the id, as the cookie of the port's ARP rule** | No byte more: every rule has a cookie. The digest covers it, and a dump shows whose each seat is |

A disabled port has no rules, and so no seat. See "A disabled port" below.

## A seat that is still occupied

A bundle may give a seat to a port while another interface has that number. Holding the bundle until the database has moved that
interface would let one dead `ovsdb-server` stop every change to the switch, revocations included. So the driver mutes the interface
with a port-mod, on the connection that carries the bundle, and commits once the switch has reported it muted.

Nothing ever unmutes a port. A paused replica could send that late, and a port-mod cannot be part of an atomic bundle
(`do_bundle_commit`), so the version rule cannot guard it in the usual way. A new number clears the flags, so a rightful interface
that was muted is moved off its seat and back, through the fenced database. A late mute then costs only time.

## Withdrawing the request

The first plan left `ofport_request` on a seated interface. But a row outlives its device. The next tap with that name would get the
seat at once, and libvirt's `del-port` and `add-port` in one transaction keeps the number under the new id. With the request
withdrawn, a lost device sets `ofport` to -1, and its namesake gets a low number. The `ofport` column alone carries a seat over a
restart. The price: an interface that asks for an occupied seat now pushes its owner out, until Tern puts both right. That takes a
deliberate command, and reusing a tap's name takes none.

## A row outlives its device

Withdrawing the request was not enough. It rested on a lost device setting `ofport` to -1, but the user-space datapath never notices
the loss, and on the kernel's the row can keep its number too. libvirt plugs with `--may-exist add-port`, which only relabels the
leftover row. So the next guest heard 9 to 25 of the last one's packets, and all of them while the controllers were down.

| option | verdict |
| --- | --- |
| Controllers alone watch the device | Built, for `up`. It does nothing while they are dead |
| A guard that mutes with a port-mod | Not built. The kernel's vanished port cannot be muted before its successor is there, and a restart of the switch forgets a muting |
| A guard that only unseats | Not built. The row keeps its old label, so controllers seat the next device before libvirt relabels it. The same follows a host's crash |
| A guard that deletes the row | Not built. The hypervisor's own `del-port` would then fail, and the row's other settings are lost |
| **A guard that takes the label and the seat** | libvirt and Nova write the label at each start. Whoever labelled a tap once by hand must now do so each time |

The stamp holds the boot's id, because indexes repeat after a crash. The guard writes it rather than the controllers, so it works
with those of any release. Controllers read it, and do not seat a device that differs from its stamp, in case the guard is behind.
They never remove a label: a paused one could do so to a rightful successor.

Two versions failed:

- The first handled each line of the monitor. A plugging makes five, and under emulation it fell seconds behind: 34 and 31 datagrams
  leaked in the first two of nine cases. It now takes all the news at once and looks at the present rows, and none leak.
- It read `ip link`'s errors together with its output, and now and then took the label from a living device: in 2 of 6 runs, beside
  other namespaces that came and went. The likely cause is a warning that was read as the index. The two are now read apart.

## Setting the device up

In user space, Open vSwitch writes all of a device's flags when it adds it, from a copy. Renumbering does so just as libvirt sets the
tap up, and left 8 of 40 down. A controller now sets the device up with a port-mod, and withdraws the request only once it is. The
standing request marks seating as unfinished for either replica, so a device that root sets down later stays down. None of 40 is down.

## A disabled port

Moving its interface away wiped the qdiscs, so a tenant could shed its bandwidth limit. A rule that drops and bears the cookie would
keep the seat, but changes the rules and what `up` is read from. Instead a labelled interface stays on a seat that no rule gives. It
hears nothing there, and the handover already mutes it if the seat goes to another. A deleted port's interface stays too.

## The client

VMware's Java library was archived in 2022. OpenDaylight's, in the version read, makes its own Netty threads and static executors, so
it cannot run on a `Loop`. Tern needs three calls: `monitor`, `transact` and `echo`. Jackson's non-blocking parser cuts the stream.

## Figures

These were taken on a shared machine, with a load average of about 50 on 32 cores, so the times are upper bounds.

| what | result |
| --- | --- |
| From starting `ovs-vsctl add-port` to the answer of `wait=up`; TLS, dummy ports, 200 times | median 32 ms, p99 50 ms |
| From binding a port whose interface is already there to `wait=up` | median 27 ms, p99 47 ms. `wait=installed` alone took 13 and 27 |
| 4,000 TLS connections on one loop, to 8 real databases of 25 interfaces each | 181 MB of heap, 5% of a core when idle, 12 to 16 s to connect them all |
| A deployment of 0.2.0, upgraded and labelled, with 9 machines on veths | 10 of 10 TCP connections went on. A ping every 10 ms lost none to the upgrade, and 24 to the labelling of its two ends |

## Mistakes

- An interface on a seat that asked for a low number was taken to be leaving. Open vSwitch ignores the request if another interface
  has asked for that number too, so it stayed. This was found on rereading `bridge_delete_or_reconfigure_ports`.
- Jackson remembers property names, and a monitor sends row ids as names. Each connection would have grown with every interface
  that it ever saw.
- The first test of a paused replica made its changes at once. The replica could read them from its socket when it woke, and so
  need not have been out of date. The test now waits until the links have closed, and fails if the fence is taken out.
- Killing `ovsdb-server` was meant to show a switch that forwards without its database. It showed that `bridge_run` does nothing
  without the database's lock. The tests cut the controllers off from the database instead.
