# A device that is set up under a vanished one's name can get that port's traffic until it is labelled

Status: open

**Found by** the authors, who listed it as a limit.

**How it showed.** Open vSwitch keeps a row, with its label, for the next device of that name.

**Cause.** Where the hypervisor gives taps random MACs, such a device looks just like the same guest's after a soft reboot, which nobody labels again.
Release 0.3.0 refused both, and lost those guests. With no agent and no controller, nobody is there to tell at all.

**Fix.** In part. A device that came after its label [gets nothing until it sends from one of the port's MACs](../holding-devices-back.md), so an honest stranger hears only ARP probes for the former's IPs.
A row that has had libvirt's tap takes no device with another MAC at all. Both outlast the agent, though not a boot.

Two cases are left. A stranger that forges the former guest's MAC does just what that guest does after a soft reboot. And with no agent and no controller, nobody holds the device back.
A delivery that is bound to the device stops what it receives in the second case, but not what it sends; the same page has its cost.
Entries that expire without the agent would close that case, but then a dead agent cuts off every guest.

**Test.** `PluggingTest.anotherGuestsTapGetsNothingUnderTheLabelOfOneWithNoKnownMac`, which fails without the fix, and `anotherGuestsTapGetsNothingEvenIfItIsSetUpBeforeItIsLabelled`.
`aNamesakeThatForgesTheFormerGuestsMacGetsNothing` and `withNeitherAgentNorControllerATapsNextUserGetsNothingOfItsLast` are expected to fail.
