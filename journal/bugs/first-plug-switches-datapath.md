# Nova moved a user-space bridge to the kernel's datapath

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** The real os-vif, given a binding's details, set `datapath_type=system`.

**Cause.** os-vif always writes the type, and takes none to mean `system`. No controller knew a switch's datapath, so the driver could not ask.

**Fix.** The agent leaves the type in the cookie of its pulse, chassis controllers report it, and `/v1/datapaths` lists it. The driver asks at each binding and every 10 s, and keeps the answer in a table, since a binding must not fail while Tern is away.
A first fix had the operator list such hypervisors, so the default stayed wrong. The binding also no longer names `br-int`, which outranked Nova's own `ovs_bridge`.

**Cost.** A byte in each report of seats, and a migration of Neutron's database. Without that a server at first failed every binding, so now it does not start. A hypervisor counts as `system` until an agent of 0.7.0 or later has been heard there.

**Test.** `test_nova`: `test_a_binding_names_the_datapath_and_leaves_the_bridge_to_nova` and `test_a_switchs_first_binding_names_its_datapath_while_tern_is_away`.
