# Under Neutron, a virtual IP in a pair's range can still get no packets

Status: open

**Found by** a developer, while fixing [the usual case](virtual-ip-in-a-range-is-dark.md).

**How it showed.** A port with ten pairs got no further one. By the code, none does if no port reserves the address, if over 16 ports cover it, or if over two do with ranges of the whole subnet.

**Cause.** Tern draws packets only to single addresses, of which a port has ten and a subnet's ports share each by 16. Until one announces it they all get its packets, and three that forward would multiply those.

**Fix.** On Geneve networks, [a range's holder now announces the address](../floods.md). Flat and VLAN networks have no broadcast yet, so there it is still open. List the address as a pair of its own.

**Test.** `test_pair_ranges`: `test_a_port_with_ten_pairs_gets_it_too`, which is expected to fail.
