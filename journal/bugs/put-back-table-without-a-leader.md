# With no leader for 5 s after a chassis controller's start, a table that was put back by hand got an older group than it had held

Status: fixed

**Found by** the author of [the fix](put-back-table-gets-a-replayed-group.md) that left it.

**How it showed.** A switch held group 6. Both chassis controllers were killed, with the logical one that had that group, and the table of group 4 was put back. With no leader, a restarted node wrote group 5.

**Cause.** Only the leader knows the commit point. After 5 s without it, a node went on from what the logical layer had, so as to repair edits while the input layer is down.

**With nothing but the table to go by, no system can do both.** Take two runs, each with no majority of input controllers, and chassis controllers that have just started.

1. The last group is 5. A switch holds it, and someone adds a stray rule.
2. Group 6 was saved and installed, and every controller that knew of it is down. Someone puts the table of group 5 back, with the same stray rule.

The switch and all running controllers hold the same bytes in both. A repair in the first run is a bundle of group 5, and so in the second it is a bundle older than the switch has held.
A note of the newest group, on the chassis controllers' disks or at the agent, would tell the runs apart while it lasts. So waiting is forced only once that is lost too, and otherwise it is a choice.

| Option | Outcome |
| --- | --- |
| Bound the group by the reachable input controllers' logs | Not built. A minority can lack a saved group |
| Bound it by receipts | Not built. An install waits for none, and a witness may come back empty |
| Note each group on the chassis controller's disk | Not built. It adds a sync to each install, and a node that comes back empty must still wait |
| Repair only at the group that the table names | Not built. That is the bundle of the second run. If only an old version was put back, it would also bring revoked rules back |
| **Write nothing, and report** | Chosen. Forward only has no exception for this, and an edit is promised to be repaired or reported. An emptied switch already waits so |

**Fix.** The timer is gone. Until it has reached the commit point, a node that has just loaded only reads. A twin that has kept running drives and repairs meanwhile. Otherwise the status says `its table may have been edited; waiting for the leader's commit point`.
The cost: an edit stays until a leader answers, and so does a saved change that the switch lacks.

**Playing it showed a second hole,** which needed no outage of the leader. A table whose version fitted and whose sum did not was compared rule by rule, and that comparison repaired it below the commit point. Audits and the takeover from another release had no guard either. All now wait.

[A standby that takes over while it is behind](standby-writes-over-a-put-back-table.md) asks for no commit point.

**Tests.** In `InstallTest`: `norWhileNoLeaderAnswers`, `withoutALeaderNodesThatHaveJustLoadedReportAnEdit` and `withoutALeaderTheTwinOfANodeThatHasJustLoadedRepairs`.
They replace `withoutALeaderANodeThatHasJustLoadedStillRepairs`, which demanded the repair of the first run.
