# After an upgrade from 0.4.0, one dead hypervisor stopped every allocation of an outside address

Status: fixed

**Found by** a review of [the fix for a retired gateway](retired-gateway-escapes-the-upgrade.md), which caused it.

**How it showed** A hypervisor died, and its one port was moved away. After the upgrade every tenant and operator got a 503, which named no switch.

**Cause** Any unconfirmed seat counted as a sign of a gateway.

**Fix** Release 0.4.0 entered a seat that went with no `ofport` among the released ofports too. So a gateway's seat is in both tables, and a port's in one. Level 7 drops the marks of switches with no such seat, also those that 0.5.0 made.
A migration's second seat looks like a gateway's, so a host that died in mid-migration under 0.4.0 still holds addresses back. Operators are told its name.

**Test** `HeldRangesTest.aHypervisorThatDiedUnderRelease040HoldsNothing`, beside `butAGatewayThatLostAnAddressThenDoes`.
