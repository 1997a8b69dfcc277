# With many thousands of tenants held up, a second event could wait for another tenant's switch

Status: fixed

**Found by** the author of [the longer list](late-changes-lose-their-second-event.md), at its limit.

**How it showed** 16,000 changes of 300 tenants waited for two paused switches. When one returned, 2,250 of its changes got their second event only once the other had too. None was early or missing.
With that case mended, it took about 9,000 waiting changes and, besides, more tenants than a cursor can name: 15,000 if their keys adjoin, and 2,500 if they are 50 apart. Changes of several tenants, or of switches, had only the list and 100 runs.

**Cause** Past its list, its runs and its set of tenants, a cursor holds stretches of the feed. A stretch was told in order, since nothing else said which of its changes were told.

**Tried** The list grew from 200 changes to about 9,000. Then `OwedTenants` took the limit from 100 tenants to thousands. No bounded cursor ends it: each time that some more of n waiting changes are installed, the feed must either
remember which, in n bits, or tell them all again.

**Fix** The log already records what is installed, in one order for all members. So one log index stands for those n bits. When a stretch is stuck, `Sweeps` go through it, and each tells what had been recorded when it began.
The cursor keeps the last two sweeps' indexes, and `InstallDates` gives each change's. It takes feature level 8.

On real processes, 14,000 changes of up to three tenants each waited for two paused switches. When one returned, a follower that took the members in turn had its 7,000 events in 2.5 s. In the end, 910 changes [had been told twice](sweep-repeats-second-events.md).

**Cost** A member keeps dates from a long hold-up or its first sweep on, and forgets them after 262,144 more. A member that lacks them [tells the stretch again](member-without-dates-repeats-second-events.md).

**Limit** A sweep waits at a change that was recorded as installed, if a table of its tenant is found wrong before it is told.

**Test** `EventFeedTest.norOnceTheSetOfTenantsIsFullToo`, which was expected to fail, and `withThatSetFullNoEventIsMissedAmongMembersThatRestart`.
