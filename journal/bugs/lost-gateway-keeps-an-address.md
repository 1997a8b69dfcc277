# After a restore, a gateway that the backup did not list kept serving an address that another tenant got

Status: fixed

**Found by** a review of [the first fix](lost-outside-address-goes-to-another-tenant.md).

**How it showed** A switch became a gateway after the backup, and was cut off during the restore. The operator listed it again. Another tenant got one of its addresses with `installed: true`, and the former tenant got 16 of 20 connections.
The same came of deleting and putting the network in one change. A backup of 0.4.0 held nothing back at all.

**Cause** A new history marked the gateways of that moment, under their network's key, and only from level 6 on. A restore began at the backup's level.

**Fix** From level 7, `HeldRanges` suspects every datapath of a new history, and each that is registered later, until it has confirmed. A suspect holds the range of every network that lists it meanwhile.
A restore begins at level 6 or above, and a forced recovery of an older folder rises to the top at once. [The design](../absent-switches.md) has what is left.

**Test** `HeldRangesTest`. On real switches, both cases now get the 503. If nobody lists the gateway again, it yields to the new one: the new tenant then got all 20 connections, and 4 without that (`GatewayFencingTest`).
