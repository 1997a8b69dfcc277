# Under Neutron, a guest on a shared network can look up the names on its owner's other networks

Status: open

**Found by** a review of the promises.

**How it showed.** Another project's guest got the address of a port on a network that was not shared with it. The reverse look-up works alike.

**Cause.** Neutron keeps names for each network, and Tern for each tenant. All networks of one owner are one tenant.

**Fix.** None was built. It needs a setting by which a subnet's names are answered only on its own network.
The driver alone could only take away the shared network's name server, or the other networks' names. Give each shared network a project of its own.

**Test.** `test_services`: `test_a_visitor_sees_no_name_of_the_owners_other_networks`, which is expected to fail.
