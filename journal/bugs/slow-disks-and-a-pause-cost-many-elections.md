# With very slow disks, a short pause of the leader cost many elections

Status: fixed

**Found by** the testers' script for [a crash on slow disks](slow-disks-delay-the-election.md), on starved cores. Before it had crashed anything, a change took 31.1 s, and the term rose from 2 to 14.

**How it shows.** Make each sync of three input controllers take 400 ms. Stop the leader for 0.6 s, let it go on, and send a change to the members in turn. Each cluster had two cores.

| Code | The change was installed after | Terms that passed |
| --- | --- | --- |
| `f6e97dfc` | 23.4, 8.3 and 13.9 s | 10, 3 and 5 |
| 0.7.0 | 13.8, 21.9 and 5.9 s | 5, 9 and 1 |

Without the pause, a change takes about 2 s. A crash of the leader costs less than the pause: one election, and under 6 s on free cores.

**Cause,** by reading. JRaft restarts a voter's election timer before it saves the vote. After 800 ms of saving, both voters' timers had run out. They granted each other's pre-votes before the winner's first heartbeat came, and deposed it.
After a crash there is only one voter, and the candidate refuses it.

**Fix.** For one timeout after it has saved a vote, a member grants a pre-vote only to its candidate. That ends once it hears a leader. The runs below are of one script, on busy cores.

| | The change was installed after, s | Terms that passed |
| --- | --- | --- |
| before | 16.7, 29.8, 6.7 | 6, 12, 1 |
| after | 6.8, 8.3, 8.2; 8.3, 8.2, 9.8; 6.7, 9.8, 5.1 | 1, 3, 3; 3, 3, 3; 1, 3, 1 |

That is little room. The two further terms are probably [split votes](slow-disks-delay-the-election.md): a rival's refusal ends a candidacy, though the third member is still saving its vote. Waiting for that would hold up each split vote beside a paused member.

**Tried.** Starving one core steadily, with no pause, did not show it: three crashes cost one election each.

**Test.** `PreVoteOrderTest.aVoterLetsNoOtherStandUntilTheWinnerHasHadTimeToBeHeard` has the rule. Only the script showed it on a cluster.
