# Under Neutron, a virtual IP that lay only in a pair's range got no packets

Status: fixed

**Found by** a developer of the Neutron driver.

**How it showed.** A guest had the pair `10.0.0.0/24`, and the address of an unbound port. That port's floating IP never answered.

**Cause.** In Tern a range lets a port send. Only a single address draws packets.

**Fix.** The driver gives such a port a further pair for each address in its ranges that an unbound port with no device reserves. A range over the whole subnet counts only if no port lists the address more narrowly, so an appliance does not join another's virtual IP. [Some cases stay dark](virtual-ip-in-a-crowded-range-is-dark.md).
Both ports must be of one project. The first fix forgot that, and a tester showed that on a shared network an appliance then got the packets for another project's detached port.

**Cost.** A pass that has a port makes one more query for its network, and compares the ports with such ranges. Until a port that was made for a later guest has a device, they get its packets, as far as their groups allow.

**Test.** `test_packets`: `test_a_virtual_ip_in_a_pairs_range`, which fails without the fix, and `test_pair_ranges`.
