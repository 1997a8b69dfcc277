# A release that a switch had confirmed waited for good if that switch then died

Status: fixed

**Found by** the tester of the record.

**How it showed.** A tenant left a gateway, and got `installed: true`. The gateway died within 250 ms, with another tenant's change on its way. The released address then got 503 `unsettled`.
After a rolling restart of the chassis controllers, the tenant's revocations elsewhere waited for the dead switch too.

**Cause.** A `Settle` named the lagging switches, but not how far each had come. So all of such a switch's releases since the last one were held.

**Fix.** From feature level 8 it has the group through which each has confirmed. That frees its seats, addresses and ranges. Nothing is claimed for a table that is known to be wrong, or for an absent shard.

**Cost.** A command type, with a few bytes for each lagging switch.

**Limit.** It is one group for all tenants. A release that passed another tenant's unfinished large change on that switch is held with it.

**Test.** `ReleasedAddressesTest.aGatewayThatHasConfirmedItAndThenLagsHoldsNothing`. The pipeline's simulation checks each such group against the switch's table.
