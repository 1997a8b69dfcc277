# The log's order of installation

## Problem

A follower is owed a second event for each change that was late. [No bounded cursor can list them](bugs/scattered-late-changes-told-twice.md), so the cursor had grown five forms: a list, a packed list, runs, a set of tenants, and sweeps by date.
It took up to 14 KiB in any long fault. The last two forms told events again, and [a member that restarted](bugs/member-without-dates-repeats-second-events.md) had lost the dates.

## Choice

The log already records each change as installed before anybody is told. The index of that entry is the change's date, at every member. So "all changes from here to there with a date after D" stands for any set.
That is `OwedStretch`: three places and two dates, in under 100 bytes. From level 9 on an operator's late changes all go there. A follower of one switch or tenant lists its first 200, since a stretch looks at every change that is installed.

| Part | What it does |
| --- | --- |
| `InstallDates` | Keeps each step of all switches, and each claim beyond it, in about 24 bytes. It drops them with the history, and `RecentGroups` saves them |
| `OwedStretch` | Tells what got a date since the last look. It grows only when it has reached the present, so it never takes in a change that was told |
| `HeldChanges` | Has the log record late changes, once for all followers of a member. A pass asks about the ends of each sort of change, and about 1,024 others |

A date comes from a claim for just the change's group, or from all switches having passed it. The first dates came from whichever record completed a covering span. That needs all earlier spans, which a restarted member has only in joined form.
So the feed now claims a change that other spans already cover. That costs a few bytes of log while a switch is dead.

## What was not built

| Option | Why not |
| --- | --- |
| Only the stretch, and no lists | A change can be recorded, and then lost by a switch before a slow follower reads it. The feed must neither call it installed nor wait for it. So the list and the runs stay for those, and for a cluster with members of 0.7.0 |
| Log each loss, and date a change again after it | A follower that was told before the loss would be told again. To tell the two apart, a cursor needs one place for each loss |
| A date on each change, set by the apply thread | That needs the pending changes by tenant, at a cost to every change |
| One `Progress` command for `Installed` and `Settle` | They have different senders and times: any member claims at once for a waiting client, and the leader settles four times a second, with every lagging switch. Both must be replayed anyway |
| Log what each switch has confirmed, and drop `RecollectionFile` | With a zone away that is [a megabyte](installed-in-the-log.md) for each report |

So the set of tenants, the sweeps and the watch for long hold-ups went, as did the file with the installed group and the question to peers about it. With `LostRules`, about 150 more lines came than went. The estimate of 1,400 fewer had overlooked the first row.

**Limit.** Past about 9,000 changes that were installed and are lost again, of over 100 tenants, a follower that has yet to read them can get some twice, or behind another tenant's.
