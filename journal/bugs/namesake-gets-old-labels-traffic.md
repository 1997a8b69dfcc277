# A device that is set up under a vanished one's name gets that port's traffic until it is labelled

Status: open

**Found by** the authors, who listed it as a limit.

**How it showed.** Open vSwitch keeps a row, with its label, for the next device of that name.

**Cause.** Where the hypervisor gives taps random MACs, such a device looks just like the same guest's after a soft reboot, which nobody labels again.
Release 0.3.0 refused both, and lost those guests. With no agent and no controller, or no agent during `ovs-ctl restart`, nobody is there to tell at
all.

**Fix.** Only a narrower window. A row that has had libvirt's tap now takes no device with another MAC, where it took any that did not look like
libvirt's. That knowledge now outlasts the agent, though not a boot.

**Test.** `PluggingTest.anotherGuestsTapGetsNothingEvenIfItIsSetUpBeforeItIsLabelled` has the closed cases, of which two failed before.
`aTapThatIsSetUpUnderTheLabelOfOneWithNoKnownMacGetsNothing` is expected to fail. The two cases with no agent have no test.
