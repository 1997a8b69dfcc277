# A copy that followed one switch ended with the wrong `up`

Status: fixed

**Found by** the tester who checked a record of clients' requests.

**How it showed** A guest moved away and then migrated back live. The switch's feed said up, then down, and no more.

**Cause** A port that stayed up through a migration made no event, and each event goes to one switch.

**Fix** From level 8, the source hears that the port is down and the destination that it is up. Other feeds hear neither.

**Test** `FollowerFilterTest`.

**Cost** Two more port events for each live migration.
