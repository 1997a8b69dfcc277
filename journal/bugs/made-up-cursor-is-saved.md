# A made-up event cursor had changes recorded as installed, and filled the input controllers' heaps

Status: fixed

**Found by** a stress test of 0.7.0.

**How it showed.** While the chassis layer was away, a tenant read events with a cursor whose groups were yet to come. Another tenant's later port then got `installed: true` though its switch was stopped, in 4 of 4 runs. With one dead switch, cursors that named tenants which do not exist ended two of three members with heaps of 160 MB, within 96 s.

**Cause.** The feed asked whether each tenant in the cursor was installed through the cursor's group, and every yes was saved in the log. With no carrier of that tenant in sight, the answer was yes.

**Fix.** That question is now a hint, which leaves no record, and a tenant gets no true answer about others. The feed's call that records takes a change from the history, so no number of a cursor fits it. The recorder claims no group that is not applied. The other reads that record, `/v1/groups/{n}` and the waits, take their changes from the history or from the log's answer.
Refusing a cursor past the newest group was considered. `from` may name a group to come, so such cursors are honest too.

A log of 0.7.0 may hold such records, and replays as it did. The rise to level 9 cuts off those of groups to come. The others look like true ones, and dropping all would take `installed` back beside a dead switch. They go when every switch has passed them.

**Test.** `MadeUpCursorTest`, `InstallRecorderTest.aGroupThatIsYetToComeIsNotClaimed` and `InstalledRecordTest.levelNineDropsWhatAnOlderReleaseRecordedOfGroupsToCome`.
