# With very many second events owed, the feed tells some changes as installed twice

Status: open

**Found by** the tester of the record.

**How it showed** After a fault of six seconds, 5 of 14,158 changes were told as installed twice.

**Cause** A cursor listed 200 owed changes. Older ones merged into one run, and all of its changes were told again, also those that had never been late.

**Fix** In part. From feature level 6 on, a cursor has up to 200 runs beside the list, and a change joins one only if nothing that the follower sees lies between. A fault that holds up nearly everything is so told exactly. What remains is over 400 owed changes in over 200 stretches, all still in the history, as an operator's feed may have with a switch dead for a minute under load. The oldest two runs then merge. No bounded cursor can hold every set of changes, and which ones were late for a follower cannot be worked out afterwards. The other ways out are worse: stopping the feed while a switch is dead, or leaving second events out.

Runs for one tenant each were worked out and not built. They would be exact for up to 200 held tenants, but each would have to scan the whole history for its few changes, which delays second events by minutes, and the bug would remain beyond that.

**Test** `EventFeedTest.aFaultThatHoldsUpThousandsOfChangesGetsNoneToldTwice` failed without the fix. `norDoesOneThatHoldsUpEveryOtherChange` shows what remains, and is expected to fail.

**Cost** A cursor can be about twice as long.
