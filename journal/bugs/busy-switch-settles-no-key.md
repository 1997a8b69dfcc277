# While some switch was always a little behind, no internal key was freed

Status: fixed

**Found by** the tester of the record, in the code.

**How it showed.** In the state machine, what waits for every switch stayed unsettled as long as each `Settle` named a lagging switch, however far that had come. Once the keys had gone round, new resources would get 503 `unsettled`.

**Cause.** [Seats and addresses](confirmed-release-waits-for-dead-switch.md) go by how far a lagging switch has confirmed. Keys, and the moves of switches, still needed a moment when none lagged.

**Fix.** They are settled through the least group that the lagging switches have confirmed. Only feature level 8 records those groups.

**Test.** `ReleasedAddressesTest.whatWaitsForEverySwitchPassesOneThatIsAlwaysALittleBehind`, which fails without the fix.
