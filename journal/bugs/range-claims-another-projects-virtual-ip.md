# A pair's range can claim another project's virtual IP

Status: open

**Found by** a reading of 0.8.0's changes.

**How it shows.** On a Geneve network that projects share, one project reserves an address by an unbound port. Another's guest has a range around it as a pair, takes the address, and gets its packets.
By Neutron's default policy, only the network's owner or an administrator can give such a pair.

**Cause.** With broadcast, any port may announce what lies in its pairs and is no bound port's. All ports of a network are one tenant's in Tern, and an unbound port has no rules.

**Fix.** None was built. Two were reasoned.

| Option | What stands in the way |
| --- | --- |
| The driver cuts other projects' reserved addresses out of the range | Each hole makes up to 31 ranges of one, and a port has 10 pairs |
| The rules let only ports that list a reserved address alone announce it. The driver already gives such pairs to the right project's ports | Unbound ports would need rules on every switch of their tenant, and counting. It would also change what the manual allows without Neutron |

**Test.** `test_a_range_cannot_claim_another_projects_virtual_ip`, in the driver's `test_ethernet.py`, is expected to fail.
