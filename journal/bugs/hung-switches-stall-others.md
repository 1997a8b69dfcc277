# When most switches hung, tenants on the healthy ones were refused for 6 s

Status: fixed

**Found by** the tester of the core, as a way round [the fix for one paused switch](paused-switch-stalls-others.md).

**How it showed.** Six of eight switches were paused, and their only tenant made a change. The others got 1,125 429s.

**Cause.** The median switch was a paused one, until its connection was closed.

**Fix.** A switch that has answered nothing for 1.2 s is left out of the measure of load. Shorter silences still count, since most switches falling silent is a sign of overload.

**Test.** `OverloadSignalTest.switchesThatHangHoldItBackOnlyBrieflyHoweverManyTheyAre`.

**Cost.** Other tenants' changes can still queue for about a second.
