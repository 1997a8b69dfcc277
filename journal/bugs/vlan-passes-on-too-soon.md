# A VLAN passed to another tenant while a hypervisor still served the last one

Status: fixed

**Found by** a tester of stories from the field, in 0.8.0.

**How it showed.** A tenant had VLAN 100 to itself, and its hypervisor was cut off. The tenant was deleted, or its network got another VLAN. A second tenant got VLAN 100 at once, and 10 of 10 datagrams crossed in each direction.

**Cause.** A segment was unique only among the external networks of today. Each address waited for lagging switches, so the second tenant merely got another.

**Fix.** From level 10, a tenant's presence on a segment is released from each switch that it leaves, and another tenant's first resource there waits for that. This covers a deletion, a change of `vlan` or `physical_network`, a lagging gateway, and a change of `tenants`. [The design](../segment-owners.md) has the options.

**Test.** `SegmentOwnersTest.aVlanPassesOnOnlyOnceItsGuestsHaveLeftIt`, and the cases after it.
