# An internal device that was set down read as up

Status: fixed

**Found by** the authors, who listed it as a limit.

**How it showed.** A port whose interface had `type=internal` or `tap` was `up` as long as that existed.

**Cause.** Open vSwitch calls such a device down once it is in another namespace: in user space at once, and on the kernel datapath when it is renamed there.
So the agent ignored its state altogether.

**Fix.** While the switch finds the device's index, it is in the switch's own namespace, and is mapped like any other device. Chassis controllers of 0.4.0 read such entries rightly too.
Going by its MAC would not do: on the kernel datapath a renamed device keeps that, and would go dark.

**Limit.** Inside another namespace the device is the guest's own end, whose state `up` does not follow for a VM either. With Open vSwitch 3.1 in user space, or renamed on the
kernel datapath, its OpenFlow description and its row were the same whether it was up or down there. Following it by netlink events was considered and not built: it
needs a listener on every hypervisor, which would still miss whatever moved while the agent was away.
The switch asks Linux for a device by its name, and learns its namespace only from the kernel's datapath (`netdev_linux_update_via_netlink` and `netdev_linux_netnsid_update__` in `lib/netdev-linux.c`).
So on that datapath it does show the state of a device that keeps its name. But it says just the same of one that is down as of one that is up under a new name, and following it would darken those, which 0.4.0 served.
They last only until the switch next adds a port, or not at all if they are moved and renamed in one step: it then destroys the device and makes another. So following the state on that datapath may be worth its price, and was not built.
The limit breaks no promise: 0.4.0's manual says that such a device "counts as up while it exists".

**Test.** `PluggingTest.aPortIsDownWhileItsInternalDeviceIs`, `anInternalDeviceInAnotherNamespaceCountsAsUp`, and `MapperTest`.
