# A device that is set up under a vanished one's name gets that port's traffic until it is labelled

Status: open

**Found by** the authors, who listed it as a limit.

**How it showed.** Open vSwitch keeps a row, with its label, for the next device of that name.

**Cause.** Where the hypervisor gives taps random MACs, such a device looks just like the same guest's after a soft reboot, which nobody labels again.
Release 0.3.0 refused both, and lost those guests. With no agent and no controller, nobody is there to tell at all.

**Fix.** Only a narrower window. A row that has had libvirt's tap now takes no device with another MAC, where it took any that did not look like
libvirt's. That knowledge now outlasts the agent, though not a boot. The window in `ovs-ctl restart` with no agent [is closed](saved-rules-pass-packets.md).

Waiting for a frame from the port's own MAC would not do: a guest can forge that, and a rightful one that only listens would stay dark.
Entries that expire without the agent would close the last case, but then a dead agent cuts off every guest.
[A gate on the port's liveness](replaced-tap-keeps-its-number.md) was tried: user space keeps it open for a namesake, and a new row, which has no BFD, is live from the start.

**Test.** `PluggingTest.anotherGuestsTapGetsNothingEvenIfItIsSetUpBeforeItIsLabelled` has the closed cases, of which two failed before.
`aTapThatIsSetUpUnderTheLabelOfOneWithNoKnownMacGetsNothing` and `withNeitherAgentNorControllerATapsNextUserGetsNothingOfItsLast` are expected to fail.
