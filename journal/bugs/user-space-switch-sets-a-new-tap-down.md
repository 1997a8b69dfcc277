# On the user-space datapath, a guest's new tap could stay down

Status: fixed

**Found by** tempest under real Nova, on Open vSwitch 4.0 and 3.1.

**How it showed.** Nova waited 300 s for `network-vif-plugged`, and failed the boot. The switch had added the tap while it was down, and the agent never saw it up.

**Cause.** Nova adds the port first, and libvirt then makes the tap and sets it up. The user-space datapath makes a new device promiscuous by writing back all the flags that it read when it opened it, which can undo libvirt's write.
With no Tern and no libvirt, a script that set each tap up within 10 ms of making it found 3 of 226 down on 3.1, and none of 227 on 4.0, whose source has the same race.

**Wrong guesses.** That the agent cannot tell this from a device that was set down on purpose, and that the race cannot be forced. The switch's database cannot tell, but the kernel's news of a device says which flags one write changed.

**Fix.** If one write has both made a device of a user-space bridge promiscuous and set it down, the agent sets it up again, by its index. The news is not kept, so an agent that is not running at that moment mends nothing.
A binding's `ovs_create_tap` was not chosen, since only Nova 34 knows it. Setting up every labelled tap would overrule operators, and serve a namesake before it has its label.

**Test.** `PluggingTest.aDeviceThatIsSetUpWhileTheSwitchOpensItEndsUp` holds the real switch at that write with `ptrace`, and sets the device up. Without the fix the port stays down. A device that is then set down on purpose stays so.
Under tempest on 3.1 and busy cores, the agent mended 3 of the first 72 taps, and their guests booted.
