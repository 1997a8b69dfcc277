# Taking over by progress, and the guarantees put back

## Problem

Release 0.3.0 guessed from a timer when a driver had lost a switch: 80 ms, 10 ms more for each 400 rules, and up to 6 s after a late answer. No timer fits both cases.

| Case | 0.3.0 | Now |
| --- | --- | --- |
| The driver alone is cut off from a switch during a large move | 15 s, against 5 in calm; a revocation behind it 11 s | 7.0 to 7.2 s against 7.5 in calm; 1.8 s |
| 112,000 rules, to a switch that needs 7.5 s for them | 16 to 21 s, and sent twice | 8.9 s, sent once |
| A rule is added by hand while the driver is cut off | stays until a routine audit, unlisted | gone when the twin has taken over |

These are single runs on 8 cores of a crowded machine. An earlier run, with a limit of 0.4 s for a chunk where it is now 0.25, took 6.0 and 6.5 s against 5.1.
On 1,000 machines jitter also made twins judge each other unfit 160 times a second. And two guarantees had been given exceptions to fit the code.

## One switch

The driver cannot tell a slow switch from a lost path. The twin can, by trying.

1. A driver that is owed an answer and has heard nothing for 50 ms tells its twin that it is **stalled**, and goes on driving.
2. The twin sends the switch echoes. It steps in once it has two answers, and the driver is still stalled a while after the first.

A switch that is slow or paused answers both or neither, so it stays. A switch that wakes answers both at once, so the while is as long as the first answer took,
from 30 to 400 ms, or four times what round trips often take, up to 500 ms. A large bundle has an echo after each chunk of 60 KB, so a switch that is working
on it keeps answering. One chunk may take 250 ms. No wait depends on the size of the bundle.

| Weighed, and not built | Why not |
| --- | --- |
| The twin watches the version, or the age of its own backlog | A large bundle moves neither until it commits |
| An echo every 64 rules, and one limit for all bundles | A switch answers each by itself, so large changes would pay in packets |
| Abandoning a bundle when the switch changes hands | The old bundle is usually the nearer to its end, and repeated trades would starve it |

## A whole shard

The twin's patience is about four times how late the leader *often* is: the upper quartile of the peaks of its silence and lag, by the quarter second, over five seconds.
Only delays that passed by themselves count, so an outage does not slow the next failover. It lies between 70 ms and 1 s.
A twin whose own switches have stopped answering waits the full second. A leader is relieved for its delay only if its best round trip is worse than the twin's slow ones.

`BusyTwinsTest.jitterChangesNoHands` delays every host by 20 to 100 ms a twelfth of the time. After five seconds of learning, no switch changes hands in 400 seeds. With three times the usual lateness, 2 of 300 seeds saw a change.
On 143 machines at 20,000 changes a second, with the factor of three, twins still judged each other unfit about 30 times a second. The factor of four was not run there. Jitter that sets in suddenly can still move a shard before it has been learnt.

## Tables that nobody watched

| After a takeover | Verdict |
| --- | --- |
| Read every table at once (`d01a660`) | The storm of [takeovers](takeovers.md) |
| Read none (0.3.0) | An edit waits up to four minutes for a routine audit |
| **Write first, then read at 200,000 rules a second on a node** | Chosen. It is a quarter of that while live bundles are slow. A table that is unread after 0.5 to 1 s is listed, and holds up no install |

A planned change of hands reads nothing. The old driver keeps its monitor until the new one's is in place, and then says that it stayed quiet. It names that monitor,
so a late word cannot vouch for a later one. `d01a660` kept the monitor for 10 s instead, which had the switch tell a standby every rule of every bundle.

## Forward only, after a flush

A fill used to expect an empty version table, which a switch has again after each flush. So a fill that was long on its way could land after a newer one had come and gone.

A replica now puts a **reservation** on the empty switch: a rule in the version's table that is never written twice. Only then does it ask for the commit point,
and its fill swaps the reservation for the version. Any other fill or a flush removes the reservation. This costs an empty switch three more round trips.

Reservations differ in their match. With one key and different cookies, two replicas would keep replacing each other's. The bundle asserts that no rule matches
`metadata` with its top bit clear, which every version does and no reservation. The simulated switch does not log such a commit, as its table has not changed.

## Also mended

A resync no longer deletes every meter. A deleted switch is let go at once, where the list for pings shed one a tick.

## Tests that changed

| Test | Change |
| --- | --- |
| `RandomFaultsTest` | Edits have no routine audit again, and Forward only is checked after every flush |
| `WrongSwitchTest` | Every kind of edit, with a paused or cut-off leader, as at `d01a660`. Three pauses now read a table three times: 0.3.0 read it never, and `d01a660` once, by its lingering monitor |
| `BusyTwinsTest`, the busy survivor | It demanded that no table be read, which the guarantee forbids. It allows two reads a switch: the overloaded node loses its own shard too, so all 400 change hands. Six seeds read 617 to 625 tables, so the limit is now 650 |
| `FidelityTest` | A fill goes through a reservation, on both switches |

## Wrong guesses

- That echoes in the bundle were enough for the slow switch. The node's own pings queued behind the bundle too, so it looked far away, and lost the whole shard for being slow. A switch in mid-bundle is no longer pinged.
- That the report to the twin could wait for the next tick. With the drivers' round in between, a shard that both replicas share confirmed 10 ms later. It now leaves when the last driver has answered.
