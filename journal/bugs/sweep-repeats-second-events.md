# Past a full cursor, second events came twice

Status: fixed

**Found by** comparing the manual with that of 0.6.0.

**How it showed.** 14,000 changes of up to three tenants each waited for two paused switches. A follower that took the members in turn got the second events of 910 twice. None was early or missing.
It takes about 9,000 waiting changes and, besides, more tenants than a cursor can name, or over 100 runs of changes of several tenants or of switches. Release 0.6.0 told these once, but [late](second-events-wait-past-a-full-cursor.md).

**Cause.** There were two.

- A sweep's start moved only when the telling in order stalled. Once the last switch was back, that never stalled, and the next sweep told its changes again. This also showed at one member, 110 times.
- A sweep knows what was told by the dates at which the log recorded changes as installed. A member kept those only from its own first sweep on, so it told the stretch again. This was the first guess, and its fix alone left 5 to 911 repeats.

**Fix.** A sweep starts where the telling in order stands, after each look. And every member begins to keep dates once some 4,000 changes have been held up for 1.5 s, which is before any cursor is full.
Four runs of the first case then had no repeat. A follower that moved to another member late got 1,936 events again before, and none after.

**Cost.** In such a hold-up each member dates up to 262,144 records, as a sweep's member did.

**Left.** [A member that has lost its dates](member-without-dates-repeats-second-events.md) still repeats. By reading, so can a sweep over several stretches, for what lies between them or was told from a later one. That was not tried.

**Test.** `EventFeedTest.aSweepDoesNotRepeatWhatWasToldInOrderMeanwhile` and `AppliedStateTest.aMemberThatNobodyAskedHasTheDatesOfALongHoldUp`. Each fails without its part of the fix.
