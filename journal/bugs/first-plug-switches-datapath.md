# Nova moves a user-space bridge to the kernel's datapath, unless `user_space_switches` lists its hypervisor

Status: open

**Found by** the tester of the Neutron driver.

**How it showed.** The real os-vif, given a binding's details, set `datapath_type=system`.

**Cause.** os-vif always writes the type, and takes none to mean `system`. No controller knows a switch's datapath, so the driver cannot ask.

**Fix.** In part. The binding gives `netdev` for the listed hypervisors. It also no longer names `br-int`, which outranked Nova's own `ovs_bridge`. A whole fix needs the agent to report the type.

**Test.** `tests.long.test_open_bugs`, as an expected failure. `test_nova` covers the option.
