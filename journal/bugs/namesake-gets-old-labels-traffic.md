# A device that is set up under a vanished one's name can get that port's traffic until it is labelled

Status: open

**Found by** the authors, who listed it as a limit.

**How it showed.** Open vSwitch keeps a row, with its label, for the next device of that name.

**Cause.** Where the hypervisor gives taps random MACs, such a device looks just like the same guest's after a soft reboot, which nobody labels again.
Release 0.3.0 refused both, and lost those guests. With no agent and no controller, nobody is there to tell at all.

**Fix.** In part. A device that came after its label [gets nothing until it sends from one of the port's MACs](../holding-devices-back.md), so an honest stranger hears only ARP probes for the former's IPs.
A row that has had libvirt's tap takes no device with another MAC at all. Both outlast the agent, though not a boot.

Two cases are left. A stranger that forges the former guest's MAC does just what that guest does after a soft reboot. And with no agent and no controller, nobody holds the device back.
In the second case [feeders](replaced-tap-keeps-its-number.md) stop what it receives, but it can send as the former guest if it knows that one's addresses. So can a tap that is replaced before the switch has missed it, for some milliseconds.
If the former device was only unplugged, the newcomer at its number also has it [fed again](unplugged-device-is-still-fed.md).
Entries that expire without the agent would close that case, but then a dead agent cuts off every guest.

**The first case has no fix that keeps soft reboots.** Take two runs on a hypervisor that gives taps random MACs. In both, the tap vanishes, one of its name comes up, no row changes, and a frame with the port's MAC arrives.
In one it is the same guest, and in the other a forger. The switch, its database and the device are the same in both, so Tern serves both or neither.

**The second has a prototype.** In `experiments/switch-alone/witness.py`, a guest may send only while a device that is stacked on its own, and so vanishes with it, is a live port. On a bare Open vSwitch 3.1, of 20 frames:

| Stacked device | The guest sends | A namesake, if the former device was destroyed | If it was renamed |
| --- | --- | --- | --- |
| macvlan, in user space | 20 | 0 | 20 |
| macvlan, on the kernel | Linux refuses the device | | |
| VLAN, on the kernel | 20 | 0 | 20 |

So it would close this case for taps, but not for devices that live on. `companion.patch` there puts it into the agent, with these results:

| | User space | Kernel, under emulation |
| --- | --- | --- |
| The second test below | passes | passes |
| The rest of `PluggingTest` | passes | not run |
| Frames of a namesake that comes before the switch has missed the tap | 0 in two tries | 1, and 0 |
| Frames that the rightful guest loses as its link returns, with no agent, of 200 in five tries | 1; without the patch 0 | 2 |
| Of 20 frames that the guest tags for the stacked device, that takes | not measured | 20 |

It was not taken. On the kernel a frame still crossed, and each guest gets a second way into the switch, whose effect on the guards against floods was not measured.
Every guest would need a third port, and could send only while that is live. The patch also leaves out held devices, and the other forwarding tests have not run with it.
So this case can be narrowed, and that is unfinished.

A filter on the tap could lead its frames in by the feeder. On the kernel, Open vSwitch deletes the tap's ingress qdisc whenever it sets its policing (`netdev_linux_set_policing`), so each restart would cut the guest off until an agent came.

**Test.** `PluggingTest.anotherGuestsTapGetsNothingUnderTheLabelOfOneWithNoKnownMac`, which fails without the fix, and `anotherGuestsTapGetsNothingEvenIfItIsSetUpBeforeItIsLabelled`.
`aNamesakeThatForgesTheFormerGuestsMacGetsNothing` and `withNeitherAgentNorControllerATapsNextUserGetsNothingOfItsLast` are expected to fail.
