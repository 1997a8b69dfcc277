# With many thousands of tenants held up, a second event can wait for another tenant's switch

Status: open

**Found by** the author of [the longer list](late-changes-lose-their-second-event.md), at its limit.

**How it showed** 16,000 changes of 300 tenants waited for two paused switches. When one returned, 2,250 of its changes got their second event only once the other had too. None was early or missing.
That case is mended. It now takes about 9,000 waiting changes and, besides, more tenants than a cursor can name: 15,000 if their keys adjoin, and 2,500 if they are 50 apart. Changes of several tenants, or of switches, have only the list and 100 runs.

**Cause** Past its list, its runs and its set of tenants, a cursor holds stretches of the feed. A stretch is told in order, since nothing else says which of its changes were told.

**Tried** The list grew from 200 changes to about 9,000. Then `OwedTenants` took the limit from 100 tenants to thousands. No bounded cursor ends it: each time that some more of n waiting changes are installed, the feed must either
remember which, in n bits, or tell them all again. [The other ways](../following-a-switch.md#second-events-while-a-zone-is-away) cost more than the wait does.

**Test** `EventFeedTest.norOnceTheSetOfTenantsIsFullToo`, which is expected to fail. `norDoTheyOnceTheListIsFull` and `whileAZoneIsAwayOtherTenantsGetTheirSecondEvents` fail without the set.
