# Under Neutron, some dead port forwardings were not in ERROR

Status: fixed

**Found by** a tester of the Neutron driver, in 0.8.0.

**Cause.** A virtual IP was known only by a pair with that single address, and a later pair marked no forwarding. A door for which the subnet had no address counted as nothing wanted.

**Fix.** A forwarding is in `ERROR` while its port is unbound and any other port may claim its address, or while it has no door and its subnet is full. A port's change brings the forwardings to its network's unbound ports into the pass.

**Test.** The last two of `test_forwardings`.
