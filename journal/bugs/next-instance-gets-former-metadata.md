# A port's next instance gets the former one's metadata

Status: fixed

**Found by** the tester who followed public reports.

**How it showed.** A guest asked for its user data and was destroyed. The port got another `instance_id`, and the late answer reached the new guest's interface.

**Cause.** The alias that leads an answer back is made of the port's key and seat, and both stayed.

**Fix.** When a port's `instance_id` changes or goes, it gets a new seat and a new zone on each of its switches, as a new port does. [Its peers still vouch for old flows](next-instance-inherits-flows.md). Giving a port its first `instance_id` changes neither.
A second look-up in the relay would have missed the kernel's retransmissions, and a hash of the id in the alias has only 12 bits.
The first version also dropped `migrated_from`, which the checked record of requests found.

**Cost.** It takes effect at feature level 8. A running guest whose `instance_id` is changed is down until the agent has mapped it again.

**Test.** `IdentityTest.aPortsNextInstanceGetsAFreshSeatAndZone`.
