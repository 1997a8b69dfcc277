# Nova's first plug moved a user-space bridge to the kernel's datapath

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** The real os-vif, given a binding's details, set `datapath_type=system`.

**Cause.** os-vif always writes the type, and takes none to mean `system`. The binding gave none. It also named `br-int`, which outranks Nova's own `ovs_bridge`.

**Fix.** The binding names no bridge, and gives `netdev` for the `user_space_switches`. The operator must list those, as for Neutron's own agent: no value makes os-vif leave the type alone, and no controller knows a switch's datapath.

**Test.** `test_nova`: `test_a_binding_names_the_datapath_and_leaves_the_bridge_to_nova`.
