# A device that is set up under a vanished one's name can get that port's traffic until it is labelled

Status: open

**Found by** the authors, who listed it as a limit.

**How it showed.** Open vSwitch keeps a row, with its label, for the next device of that name.

**Cause.** Where the hypervisor gives taps random MACs, such a device looks just like the same guest's after a soft reboot, which nobody labels again.
Release 0.3.0 refused both, and lost those guests. With no agent and no controller, nobody is there to tell at all.

**Fix.** In part. A label is for one device, which the agent knows by the kernel's index. A later one is left out of the map, unless libvirt made it for that port's MAC, or its name has the label's first 11 characters, as Nova's does.
A label that the agent sees come before any device is for the first. The notes outlast the agent, though not a boot, after which a label with no device is for none.

Up to 0.7.0 such a device [was served once it sent from the port's MAC](../holding-devices-back.md). A forger does just what the same guest does after a soft reboot, so Tern could serve both or neither.
It now serves neither, and a soft reboot needs libvirt, such a name, or a new plugging. That removed the probes, and the map's reading of the admitting table.
The row's own `ifindex` would not do: it can still be the former device's when a new label is read, and nothing would correct that any more.

A boot takes the notes and leaves the rows, so a device that was up before the first agent used to be served under the old label. The agent now writes the boot's id into the row of each tap and veth, as `tern-seen`, and a label from another boot is for no device.
That is one more write to the database for each guest, off the path of plugging. Other devices get no such note, since a NIC comes back under its name and nobody labels it again. `PluggingTest.aNamesakeThatIsUpBeforeTheFirstAgentOfABootGetsNothingUntilItIsPluggedIn` plays it, with a rewritten id in place of a real boot.

Two cases are left. The first is a label that was written, and whose device vanished, while no agent ran.

In the second, no agent and no controller runs. [Feeders](replaced-tap-keeps-its-number.md) stop what the namesake receives, but it can send as the former guest if it knows that one's addresses. So can a tap that is replaced before the switch has missed it, for some milliseconds.
If the former device was only unplugged, the newcomer at its number also has it [fed again](unplugged-device-is-still-fed.md).
Entries that expire without the agent would close that case, but then a dead agent cuts off every guest.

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

**A second attempt needs no third port.** In `stacked_feeder.py` the feeder itself is the stacked device. On a bare Open vSwitch 3.1 and a busy machine, in one run of each:

| | macvlan, in user space | VLAN, on the kernel under emulation |
| --- | --- | --- |
| The guest sends and gets, of 20 | 20 and 20 | 20 and 20 |
| A namesake, if the former device was destroyed | 0 and 0 | 0 and 0 |
| If it was renamed | **20** and 0 | **20** and 0 |
| One that comes before the switch has missed the device sends, of 2,000, in five tries | 0 | **10, 7, 7, 7, 7** |
| The rightful guest loses as its link returns, of 100, in five tries | 0, 1, 1, 1, 1 | 1, 1, 1, 0, 1 |
| The same without the test of the feeder | 0 | 0 |

So it is cheap in ports, but not sound: all windows stay, and one only gets narrower. It would also cost rightful guests a frame, need another kind of device for each datapath, and take one VLAN of each guest's. It is not in the agent.

A filter on the tap could lead its frames in by the feeder. On the kernel, Open vSwitch deletes the tap's ingress qdisc whenever it sets its policing (`netdev_linux_set_policing`), so each restart would cut the guest off until an agent came.

**Test.** `PluggingTest.aNamesakeThatForgesTheFormerGuestsMacGetsNothingUntilItIsPluggedIn`, which fails without the fix, and `HoldsTest`. The tests of soft reboots name their devices as Nova does.
`withNeitherAgentNorControllerATapsNextUserGetsNothingOfItsLast` is expected to fail.
