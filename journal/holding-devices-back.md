# Holding a device back until its guest is heard

Two faults had one shape: a device was in the map, and the right guest was not behind it.
[A migration's destination](bugs/migrated-guest-gets-old-packets.md) kept old packets for a guest that had not arrived, and [a namesake](bugs/namesake-gets-old-labels-traffic.md) got a former guest's.

The second hold below ended with 0.7.0, since a forged MAC passed it. Such a device is [now refused](bugs/namesake-gets-old-labels-traffic.md).

## The design

The agent adds a rule that drops what is for the device, and one that shows it the device's frames. The first fitting frame ends both.

| Hold | For | Drops | Ends with |
| --- | --- | --- | --- |
| silent | a tap from which nothing has come since it was opened | packets for a port that is migrating here | any frame, such as QEMU's RARP |
| strange | a device that came after its label, and lacks libvirt's MAC for it | all | a frame from the port's own MAC, or from an address pair's |

The rules already flag a port that is migrating here, so this works with those of 0.5.0 too. They only gained one rule, which shows the agent frames that are neither IP nor ARP.
A guest that only listens would stay strange for ever, so the agent probes for the port's single IPs by ARP. That gives a stranger the IPs, but no MAC.
At first only the port's own addresses counted, so a guest that uses only a pair's, as on a bond's second port, stayed dark for ever. VRRP's MACs still do not count, since all tenants have the same.

A held port counts as `up`. A hypervisor may keep its guest paused until then.

| Not chosen | Why |
| --- | --- |
| A `learn` action in the controllers' rules | It needs no agent, but the tap is not mapped without one anyway. The trace, the simulated switch and the checker would all have to follow |
| Holding every device of a migrating port | Only a tap keeps frames. A silent guest behind a veth would lose packets for nothing |
| Replaying the last moments at the destination | Nobody knows which frames the source's QEMU read last, so some would come twice |
| Refusing a namesake until it is labelled again | It loses a guest at a soft reboot, as 0.3.0 did |

**A wrong guess.** At first the switch's table was the only record of who had been heard. After a restart of the switch, every tap was silent again, and an idle guest that had just arrived would have gone dark. The agent now keeps a note.

**The loss.** An emulated guest under QEMU 7.2 got a datagram every 10 ms, on the user-space datapath of a busy machine.

| | Lost | Twice |
| --- | --- | --- |
| 0.5.0, one run | 4 of 2,187 | 990, up to 15 s late |
| with the hold, three runs | 1, 4 and 6 of about 2,100 | 0 |

**Where they go.** `experiments/migration-gap` migrated that guest 14 times under a datagram every 2 ms or so, and timed each lost one against the first frame out of the destination's tap. QEMU reported pauses of 11 to 20 ms.

| Sent | Lost, in all | Span |
| --- | --- | --- |
| before that frame, while the guest ran nowhere | 112 | the last 16 to 23 ms |
| after it, until the agent had lifted the hold | 31 | 1 to 10 ms |

None came twice. In the last six migrations the source's tap was watched too: the switch had given it every one of the 58 that were lost. They lie in its queue, which the paused QEMU never reads again.

A `learn` action might shorten the second span, but not the first. To save those, the destination must be given frames from before the guest announces itself, and only QEMU knows from which one on.
A tap's queue can be read only by whoever holds it. So the destination's agent would have to keep a copy of all the guest's traffic for the whole migration, and replay a guessed span of it.
A span that is too long brings old packets again, which is the fault that the hold mended. That was not built.

## A delivery that is bound to the device

No hold helps before the agent has heard of the new device. A `tc` filter names a device by its index, which a namesake does not inherit.
So `experiments/bound-delivery` gives each guest a second device on the bridge, whose filter passes frames on to the guest's own. The switch ran in user space. The figures are medians of five alternating runs on a busy machine, with their range.

| | Direct | Bound |
| --- | --- | --- |
| A namesake gets, of 20 | 20 | 0 |
| It sends as the former guest, of 20 | 20 | 20 |
| CPU to hand a frame to a veth, with no switch | 2,083 ns (1,997 to 2,128) | 2,469 ns (2,380 to 2,514) |
| The user-space switch's CPU for a frame | 4,558 ns (4,239 to 4,691) | 4,814 ns (4,601 to 5,086) |
| Plugging in, with the command-line tools | 22 ms (18 to 29) | 74 ms (66 to 116) |

It works, for one direction, and the hop is cheap. So the agent gives each guest such a feeder. What else every guest pays:

- Two devices and two ports for each guest. In user space, making a device [drops tunnel traffic](bugs/device-change-drops-tunnel-traffic.md).
- Packets no longer go to the guest's own port, which mirrors, sampling and hardware offload go by.
- The other direction is not bound. It needs a filter on the tap itself, where Open vSwitch's policing and libvirt keep theirs.

What it closes is narrow: some milliseconds on a hypervisor that sets a tap up before labelling it, and the time in which the agent and both controllers are away while a name is used again.
