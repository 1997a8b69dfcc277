# The way back to OVN let revoked traffic through for a while

Status: fixed

**Found by** a tester of the Neutron driver, in 0.8.0.

**How it showed.** Ports that were disabled under Tern, or had lost a group or a pair, were reached again after the manual's two steps: for 10 s with 84 changed ports.

**Cause.** OVN's sync tool adds and deletes ports, but updates none. Only its maintenance task does, once Neutron runs.

**Fix.** A step between the two waits until `neutron-tern ovn-diff` prints nothing. That reads OVN's own record of the revisions that it has.
A tester of that fix showed that OVN's driver never learns that a network is disabled, nor in Neutron 21 a rule's address group. So the command lists those too, with a remedy.
Deleting OVN's ports before the sync would need no wait, but it would miss routers, and make every port anew.

**Test.** `test_after_ovn.test_the_way_back_waits_for_a_port_that_changed_under_tern`, and the one after it. `tests/ovn` follows the new step.
