# A leader that stays through stalls, and leaves a slow path

## Problem

Three runs at 100,000 switches each had one to three elections with no fault, while the tenants were created. Their cause was
not recorded. Yet a paused leader cost the worst change 320 ms, so a longer timeout for all was no answer. And a leader whose
packets were 25 ms late kept its post, at that cost to every change.

Reading JRaft 1.4.1 gave four ways to depose a live leader. **None was shown to be the one in those runs,** which were not repeated.

| | Now |
| --- | --- |
| The timeout was learned from pings, which need one thread. It was applied to JRaft's heartbeats, which need three, and each waits for the answer to the last | The leader's loop answers every ping, and the answer counts as a heartbeat |
| A follower's election timer has its own thread, so it ran while the heartbeats lay unread | Time for which the follower's loop is late does not count |
| The timeout grew only after a gap of half its length, and forgot that within a second | It stays at four times any recent stall, halving in 5 s, and at 300 round trips; both up to four times the setting |
| One stall of 200 ms made the leader seem slow, and it handed over | That takes two rounds of 400 ms in a row |

The leader answers pings, and does not just send its own, so one that can send but not hear is still replaced in one timeout.
A gap longer than the timeout is taken for a fault, and leaves no margin. Otherwise repeated pauses would compound, as they once did
([election-timeout](election-timeout.md)). The factors 4 and 300 were chosen, not fitted: they give 100 ms on one quiet machine, and 300 to 400 ms
at round trips of 1 to 3 ms, which outlasts TCP's 200 ms and stays well under a second.

The answers also put a packet on each link in each direction every 25 ms. Before, the way back could carry only answers to
heartbeats, so no later packet would reveal a lost one. That is by reasoning, and was not timed.

## Where a failover's time goes

One run each of `tern bench --scenario pause --targets leader`, and of `kill`, at full size and with a timeout of 150 ms. Times are ms after the fault began.

| | noticed | first vote saved | leads | first entry applied | waiting changes applied | worst change |
| --- | --- | --- | --- | --- | --- | --- |
| paused | 177 | 195 | 227 | 234 | 277 | 299 |
| killed | 78 | 93 | 129 | 140 | 177 | 177 |

Waiting is most of it, so with the margins in place the default went from 150 to 100 ms. Pings are still 25 ms apart.
With one controller of each layer paused, and then cut off, the worst change then took 286 and 274 ms on a slow host, one run each. **The target of 250 was missed.**
The followers noticed after about 130 ms, the election took 65 to 75 more, and the waiting changes were applied 55 ms later.

## A slow path

| Option | |
| --- | --- |
| Forward through another follower | Not built. It helps only when one link is slow, and commands that take two ways need more than a rising number to drop repeats |
| A far follower refuses, so that its clients move | Not built. Clients beside it, in another site, would be refused for good |
| **The lead goes to the member that is nearest to the rest** | Chosen. With one slow link that is the third member, so it covers the first option's case too |

A member's delay is the round trip to a majority, plus the way from the farthest voter. The leader gives way when its own is over one and a half times
a peer's, plus 8 ms, for two rounds. Only the quickest answer of a round counts, so load does not look like distance. Nothing moves while a voter
is away, is of an older release, or has a congested link. **Changes sent to the slow member itself still pay its delay.**
