# An open port's IPv6 reaches another switch only if some tenant has IPv6 there

Status: fixed

**Found by** a tester of the lower layers.

**How it showed.** On a network with no `cidr6`, an open port's multicasts reached a listener on its own switch, and none on another. With an unrelated tenant's IPv6 port there, they did.

**Cause.** An open port used IPv6 only by a rule of its own switch, so the others lacked the base rules.

**Fix.** Such a port has one rule on its whole span that uses IPv6, and that no packet meets.

**Test.** `EthernetTest.anOpenPortsIpv6ReachesASwitchOnWhichNoTenantHasAny`.
