# What identity, watching and admission cost the main job

**Question.** Seats, 73 more base rules, flow monitors, an immutable catalog and priced requests all sit on the main job's
path. Did they slow it?

`./tern bench` at full size, alternating with 0.2.0 (`92b869f`), a fresh seed each time. The checker passed in every run.
"Waited" is the time that the machine's cores together waited for the host's, over the whole command.

| commit, length | pair | p50 ms, old / new | p99 ms, old / new | input cores, old / new | waited s, old / new |
| --- | --- | --- | --- | --- | --- |
| `3dc6480`, 20 s | 1 | 7.7 / 6.9 | 29.5 / 26.1 | 3.2 / 3.7 | 71 / 16 |
| | 2 | 4.6 / 4.8 | 16.2 / 16.3 | 3.1 / 3.6 | 4 / 2 |
| | 3 | 4.6 / 20.8 | 15.8 / 63.2 | 3.2 / 3.1 | 5 / 247 |
| `1dabee0`, 30 s | 1 | 12.3 / 10.5 | 40.8 / 38.1 | 3.0 / 3.7 | 155 / 516, with other runs |
| | 2 | 27.2 / 18.1 | 87.3 / 74.4 | 3.8 / 4.5 | 180 / 39, with other runs |
| | 3 | 10.5 / 13.1 | 37.2 / 49.0 | 3.9 / 4.6 | 8 / 3, with other runs |

**Reading.** The host moves the times by more than the code does. In the two pairs where neither side waited, the new
code was level once and a third slower at p99 once, so a loss of that size is not ruled out. What does repeat is the input
layer: 0.5 to 0.75 cores more, in five pairs of six. The chassis layer is within 0.2 cores. Rules grew from 3.3 to 3.6 million.

**Wrong guess.** We expected the cost in the chassis layer, from the monitor's notice for each bundle and the longer swap.

**A fault that a fix brought.** To let a twin fill empty switches, a replica that cannot get the commit point gives up its
claim. With no leader both gave it up, and input controllers list a switch only on its claimant's word or on both replicas'.
So the status left out a flushed switch for the whole outage. Every simulated cut passed, since none took the leader away;
the black-box audit found it. Claiming a switch and speaking for it are now two things.
