# Under Neutron, a plain member could get another project's IPv6 traffic

Status: fixed

**Found by** a tester of the Neutron driver, in 0.8.0.

**How it showed.** A member made its own network external by RBAC, gave it another project's public /64, and made it private again. When the owner let go of the prefix for a moment, the member's guest got its calls.

**Cause.** Only the request that made a subnet was asked where its prefix came from, and not on an external network. Nothing asked when the network turned private.

**Fix.** That request is asked too. `neutron-tern check` lists such a prefix that exists already.
The first fix asked in the translation, so as to leave those out. A tester of it then shared a pool with fewer projects, and running guests lost their IPv6.

**Test.** `test_leftovers.test_a_network_that_was_external_keeps_no_public_prefix`, and the pool that is shared with fewer.
