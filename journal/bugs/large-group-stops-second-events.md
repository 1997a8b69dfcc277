# A large group, or outages that overlapped, stopped second events

Status: fixed

**Found by** a stress test of 0.5.0. The second case came from asking what a zone that is away for days does to a cursor.

**How it showed** A switch was down while its 60 tenants made 21,000 changes, and another tenant made 5,000 ports in one. About 8,000 of the changes were never told as installed.
And the event for changes that have left the history never came while some switch was always away for longer than the history lasts, though each came back.

**Cause** A run stood after the last change of a group, not before the next group. If that group alone filled the run's share of a look, each look read it again and nothing else.
The event with no `ops` waited for the newest group that had left the history, which kept rising.

**Fix** `EventFeed.Source.scan` goes past each group that it has read, and a run that has moved is looked at again at once. A cursor also keeps an older group for the event with no `ops`, which is told once all is installed that far.

**Test** `EventFeedTest.aGroupThatIsLargerThanARunsShareOfALookStopsNoRun` and `changesThatHaveLeftTheHistoryAreToldThoughSomeSwitchIsAlwaysAway`.
