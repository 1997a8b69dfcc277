# A virtual IP went dark in the move from OVN

Status: fixed

**Found by** a tester of the Neutron driver, in 0.8.0, on Neutron 21.

**Cause.** OVN writes the holder's host into the virtual IP's port, and leaves it `unbound`. The driver took that for a binding that a crash had cut short, and finished it. Nobody may claim a bound port's address.

**Fix.** The comparison clears the host of such a port, if it is no instance's and another port lists its address. A remedy in the check would not last, since OVN writes the host again at each failover.

**Test.** `test_after_ovn.test_a_virtual_ip_loses_the_host_that_ovn_gave_it`.
