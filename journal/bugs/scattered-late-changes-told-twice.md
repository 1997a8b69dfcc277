# With very many second events owed, the feed told some changes as installed twice

Status: fixed

**Found by** the tester of the record.

**How it showed** After a fault of six seconds, 5 of 14,158 changes were told as installed twice.

**Cause** A cursor listed 200 owed changes. Older ones merged into one run, and all of its changes were told again, also those that had never been late.

**Fix** From feature level 6 on, `OwedRuns` never takes in a change that is not owed. Beside the list, a cursor has up to 100 runs of changes that reach the same tenants and switches,
which hold a dead switch's changes however they are scattered. It also has runs of adjoining changes, for a fault that holds up nearly everything.
What fitted neither was summed up in an event with no `ops`, which was [a new bug](late-changes-lose-their-second-event.md).

**No bounded cursor can name every change once.** Each of n changes may have been late or not when the follower looked, and the servers keep nothing of followers. Once all are installed, two
followers' requests differ only in their cursors, and must get different answers. That takes 2^n cursors, or n bits, and a request line has 16 KiB. So the feed must repeat some changes, stop, or sum up.

The first fix had only the runs of adjoining changes, and merged the oldest two when it was full. A mark on events that may be repeats was considered, but a program for 0.4.0 would not know it.

**Test** `EventFeedTest.aFaultThatHoldsUpThousandsOfChangesGetsNoneToldTwice` and `norDoesOneThatHoldsUpChangesAtRandom`. Both fail without the fix.

**Cost** A cursor can be three times as long, about 10 KiB. In an operator's feed, the event that sums up waits for every switch. Below level 6 the feed repeats changes as 0.4.0 does.
