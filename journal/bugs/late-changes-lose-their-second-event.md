# With many tenants held up, late changes lost their second event, or it waited for a stranger's switch

Status: fixed

**Found by** a second reader of [the fix for repeated events](scattered-late-changes-told-twice.md), whose test had been changed to accept this.

**How it showed** 300 tenants waited for two paused switches, with 1,200 changes. When one returned, 250 of its changes got no second event. When both had, 200 never got their own, but one event with no `ops`.
0.4.0's manual promises each its own event while it is in the history. It allows repeats past 200.

**Cause** A cursor listed 200 changes, and had runs for 100 tenants. Other changes were told in order, or summed up.

**Fix** `PackedPlaces` lists a change in a few bits, so a cursor lists about 9,000 that lie close together, of any number of tenants. Each is told once, as soon as it is installed.
A look asks about 200 of them, and the cursor says where the next goes on. Older changes go into runs as before. When those are used up, the last one grows, and what it takes in is told again.
Only changes that have left the history are summed up.

Past the list and the runs, a second event [can still wait](second-events-wait-past-a-full-cursor.md), as it did in 0.4.0 from 200 changes on.

**Test** `EventFeedTest.norDoesOneThatHoldsUpEveryOtherChange`, `norDoesOneThatHoldsUpChangesAtRandom` and `thousandsOfTenantsThatAreHeldUpDelayNoOthersSecondEvents` fail without the longer list.
`withNoRoomLeftEachChangeStillGetsItsOwnEventAndNoneMoreThanTwo` fails if changes are summed up.

**Cost** In a long fault a cursor has 6 KiB or more, and up to 14.
