# A change is logged as installed before anybody is told

**Problem.** What was once called installed must stay so, unless a switch has lost it. Each member [kept the last word of each replica](away-switches.md#installed-stays-installed). But a member that had not heard them, or crashed with them, listed an absent switch as pending again.

**Why nothing cheaper will do.** Let a switch confirm, a member answer, and then that member, both replicas and the switch lose power. Those who are left cannot tell this from a run in which the bundle never came, unless something was saved between the confirmation and the answer.
Any member may be the one that stays away, so it must be saved at a majority.

| Option, none of them built but the last | |
| --- | --- |
| Members pass their recollections round, or fetch them | Trails the answers, so it only narrows the window |
| Sync the member's own file before it answers | Gone with that member |
| Log the replicas' reports | With a zone away, about a megabyte each |
| Log one group for each tenant | Wrong for a tenant that has left a dead switch: its later changes are installed, and the leaving is not |
| Log one group for all switches, and spans of groups beyond it for each tenant or switch | Chosen |

All that one report confirms share a command, which [waits for no other](way-back.md). What the log has already costs nothing. The group for all switches follows within half a second, and swallows the spans.
While a dead switch holds it back, a member joins a tenant's spans wherever the changes between them are confirmed too. So only a change that is held up parts two spans. A tenant keeps 1,024, and those older than 16 million groups go, since no history reaches so far.

A change that changed nothing may repeat any earlier one, so its span starts at 0. A member that had lost its history took every old change for such a one, which its span then did not cover. So a kept answer now says if its change had an effect.

**Cost.** An answer with `installed: true` comes one commit later. Under the usual load, [in turns within three runs](chassis-turns.md#measuring), its median went from 7.5, 5.8 and 5.7 ms to 12.6, 9.4 and 9.5. The rules reach the switches as soon as before. `wait=up` already waited for a commit after the confirmation, and was not timed. An answer that is only `reached` logs nothing.
If the log takes nothing for 5 s, the member answers as one that cannot tell.

Below feature level 7 nothing is logged, since a member of 0.5.0 could not read it.

## Whose word counts, in 0.8.0

An input controller hears every 20 ms of the confirmations that nobody waits for. A replica counts once the log has reached the group at which it was first heard, by the same chain of hashes.
For the status, an input controller keeps the last word of each replica that has gone, also on disk, until every switch has passed it.

For a switch's present state, a replica that lacks what was saved a second ago has no say while a current one attends to that switch. A standby repeats what its twin has found.
A table that was found wrong stays wrong until a replica has found it right. The verdict on a switch comes from the replicas of every tier.

The other members do the leader's duties while it is not ready, misses chassis controllers that they hear, or is silent while a majority answers. A member acts only once it has been in touch for a second.
