# One read of the past ran input controllers out of memory

Status: fixed

**Found by** a reader of the code, and two testers, in 0.8.0.

**How it showed.** A tenant made and deleted 320,000 labelled ports under new names, and then read its one network with `at`. The member ended within 9 s with 1 GiB of heap. The command went on to the next, and ended that too.

**Cause.** The fix of [a second revert](second-revert-lifts-a-lock.md) kept a whole port for every name and interface id of the period, also for plain reads. Nothing counted what a search held, and a block was inflated whole.

**Fix.** `Rewind` holds only what differs. A revert reads the past again for just the guests of the earlier state (`Guests`). Blocks are read as streams (`PastBody`). All searches share a quarter of the heap (`PastSearches`): one that alone needs more gets a 413, and if all together do, the largest gets a 429.

**Test.** `PastMemoryTest.portsThatCameAndWentTakeNone` and `aStateThatDoesNotFitIsRefused`, `RevertPlanTest.whatCameAndWentTakesNoMemory`, `PastSearchesTest`.
