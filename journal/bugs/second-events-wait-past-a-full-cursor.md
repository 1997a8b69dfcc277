# With many thousands of changes of over 100 tenants held up, a second event can wait for another tenant's switch

Status: open

**Found by** the author of [the longer list](late-changes-lose-their-second-event.md), at its limit.

**How it showed** 16,000 changes of 300 tenants waited for two paused switches. When one returned, 2,250 of its changes got their second event only once the other had too.
None was early or missing, and 5,500 of the 24,000 changes in that feed were told as installed twice, which the manual allows. With 1,200 held up, none waited or was repeated.

**Cause** Past its list and its runs for 100 tenants, a cursor holds stretches of the feed. A stretch is told in order, since nothing else says which of its changes were told.

**Tried** The list grew from 200 changes to about 9,000, which a URL just holds. No bounded cursor ends it: each time that some more of n waiting changes are installed, the feed must either
remember which, in n bits, or tell them all again. Keeping that in the input controllers would fail at a follower's change of controller, and a restart.

**Test** `EventFeedTest.norDoTheyOnceTheListIsFull`, which is expected to fail.
