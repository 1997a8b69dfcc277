# `spare_running` refused a change to a migrating port that was plugged in nowhere

Status: fixed

**Found by** the check of a record of clients' requests, and the fuzzer of changes.

**How it showed** A port had `migrating_to` and no interface. A change to it got 409 `running`, and a dry run listed it in `cuts_off`. 0.4.0 did neither.

**Cause** [An earlier fix](spare-running-misses-port-coming-up.md) counted every migrating port as running, since its guest may be at either end.

**Fix** The log also knows whether the seat at the destination is taken. So the port runs if either is. The first fix only changed the message and the manual, and both checks went on failing.

The second changed what the existing commands do. A tester of it replayed a log from earlier in level 6, where a refused delete then took effect. So the new rule has command types of its own, and the old ones apply as they did.

**Test** `SparingTest.oneThatIsPluggedInNowhereDoesNotRun`, which fails without the fix, and `entriesFromBeforeTheDestinationCountedAreAppliedAsTheyWere`.
