# On the user-space datapath, a guest's new tap can stay down

Status: open

**Found by** tempest under real Nova, once, on Open vSwitch 4.0.

**How it showed.** Nova waited 300 s for `network-vif-plugged`, and failed the boot. The switch had added the tap while it was down, and the agent never saw it up.

**Cause,** most likely. Nova adds the port first, and libvirt then makes the tap and sets it up. The user-space datapath makes a new device promiscuous by reading its flags and writing them back, which can undo libvirt's write.
With no Tern and no libvirt, a script that set each tap up within 10 ms of making it found 3 of 226 down on 3.1, and none of 227 on 4.0.

**Not fixed.** The agent cannot tell this from a device that was set down on purpose. Nova 34 can make the tap before it adds the port, if a binding has `ovs_create_tap`. That was not tried.

**Test.** None, since the race cannot be forced.
