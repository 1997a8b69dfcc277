# Ending a migration too early cut off a running guest, with no `--force`

Status: fixed

**Found by** the tester of the clients.

**How it showed** The guest was up at the source, and nothing was plugged in at the destination. Patching `switch` to the destination passed `spare_running`, and left the guest dark.

**Cause** `GuestCutoff` excused any move to `migrating_to`.

**Fix** It excuses that only if the seat there is taken.

**Test** `SparingTest.aMigrationEndsOnlyOnceTheGuestIsPluggedInAtItsDestination`, which fails without the fix.
