# A tenant whose kept answers were full could not delete by file

Status: fixed

**Found by** the tester of clients.

**How it showed** `tern delete -f` needs a 404 to skip what is gone, and got a 429 in its place.

**Cause** With the room full, every refusal became a 429.

**Fix** From feature level 6, refusals have half as much room again. They are kept, since a delayed copy of a refused request must not apply
later.

**Test** `IdempotencyTest.aTenantWithNoRoomLeftCanStillTakePermissionsAway`. It fails without the fix.
