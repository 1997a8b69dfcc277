# Switches that stay away

A zone may be gone for days, with a third of all switches. Nearly every tenant has a port there.

## A wait that leaves them out

**Problem.** `wait=installed` then runs out for almost every change, and `wait=up` with it.

| Option | |
| --- | --- |
| Let `installed` ignore dead switches | No: a cut-off switch still forwards by its old rules, so a revocation is not complete |
| Let `wait=up` end once the port is up | No: a program that reads `installed` from that answer would get `false` whenever a switch reboots |
| Excuse every switch that is listed as doubtful | No: that includes 100 ms of silence, a refused bundle and a foreign table |
| `wait=reachable` and `wait=reachable,up`, with the chassis controllers' own verdict | Chosen |

Each report of a lagging switch says whether the replica reaches it, has lost it, or is unsure. A switch is away if some replica that is heard has lost it, and none reaches it.
The third value lets a replica that has just started dial for seconds without undoing its twin's verdict. A replica whose twin serves the switch is never more than unsure, since the input controller may not hear that twin.

## Whose word that a switch is away

**Problem.** A replica that is cut off from its twin and its switches [says just what one says whose twin's zone is lost](bugs/reached-on-a-cut-off-replicas-word.md).

| Option, none of them built but the last | |
| --- | --- |
| Always want both replicas' word | No answer for as long as a zone is gone |
| Believe a replica that reaches most of its switches | Wrong for a shard whose switches are mostly in one zone |
| Always ask the other members | One cut link to a chassis controller would stop the answers, though its twin can speak for it |
| Ask them only if the replica does not hear its twin | Chosen |

A replica now says whether its twin has lost the switch too. If not, the member asks the others which chassis controllers they hear, up to four times a second, and an answer counts for two. Without a majority it does not know, and waits.

That inquiry first waited for every member, and a zone that is cut off takes one with it. A first probe of a member may take 2 s, by which time the answer no longer counted, and the next took 0.5 s.
That fits [the region's](region.md) slowest answers after a cut, which took 2.83 and 2.87 s, and one on 400 switches on four busy cores 3.3 s.
A member now gets 0.5 s, and is not waited for while it stays silent. It is still asked. Answering as soon as a majority has would be quicker yet, but would always pass over a distant member.

With that alone, the slowest answer on 200 switches went from 2.06 to 1.86 s, in one pair. On 400 switches and far busier cores it took 3.8 s, so the inquiry was not all.
A switch's 1.2 s of silence count from when it is asked, and an idle one is asked once a second. So a driver that sees three switches fall silent now asks all its others, at most once in 5 s.
The inquiry also begins after a third of a second without the twin, and not after a whole one. Letting one zone's silent switches count for the others was not built: it would call a switch out of reach that nobody has tried.

## Two delays that only the region showed

**Problem.** In [the region](region.md), the slowest answers after four cuts took 5.2, 5.1, 2.8 and 4.6 s, though the election was over within a second. The profiles showed no thread of Tern's own work full.
For the last two cuts, a temporary patch logged five times a second what the open waits were filed under.

**The inquiry met the crowd that it caused.** Each wait holds a connection, and a slow change is sent to every member. So each took 14,400 new TLS connections within a few seconds, on two threads.
One member's `/metrics` then gave no answer for 5 s. For just that long the *other* member, which had the same reports, ended almost no wait. That the inquiry timed out is inferred: the two logged cuts had no such crowd.

| Option, none of them built but the last two | |
| --- | --- |
| More HTTP threads, or handshakes on other threads | Moves the limit. A member's question would still queue behind clients |
| Every probe between members on the log's links | Needs a new kind of frame, at which 0.7.0 closes the link |
| A few bytes in each pong, and the inquiry takes the last if that is under 250 ms old | `DutiesTest` then got a false `reached`: the note was from before the other member heard the twin |
| The same bytes, but only from a ping after the question; `/status` is asked as well, and the first answer counts | Chosen |

**A starved driver counted slowly.** The 1.2 s were 120 ticks, and a driver gets no tick until it has answered the last, so that one that stood still blames nobody.
One chassis machine lost 65% of its time to its host. After the others had given their switches up, 400 switches were still `LATE` for 2 s, which is one node's share. Nearly every wait needs one of them.
A tick now stands for the time since the last, up to 50 ms. With a tick every 30 ms, the simulated answer took 3.66 s, and now takes under 1.7. A pause still counts for 50 ms.

## Installed stays installed

**Problem.** A replica that starts while a switch is away knows only that the switch may lack anything. So [old changes ceased to be installed](bugs/installed-is-forgotten-at-chassis-restart.md).

| Option, none of them built but the last | |
| --- | --- |
| Remember each answer | Grows with every change, and other members have given other answers |
| Log each lagging switch's group, and when each tenant came to it | Reaches every member, but puts a stream of entries and a table in the state machine, and still trails the answers |
| Merge all reports into one list of lacks for each switch | Needs an intersection of ranges with wildcards, where a slip gives a false `installed` |
| Keep the last report of each replica that has gone, and read it by the rule for live ones | Chosen. A paused replica's report was already read like that |

A report goes once a later one tells as much, or every switch has passed it. A shard keeps 16 at most, and gives up first those of replicas that were themselves blind.
While something lags, all of it goes to a file up to four times a second, and at most about 1 MB a second.

That serves the status. It was not enough for the answers, which [go through the log](installed-in-the-log.md).

## What it costs while they are away

A third of the simulated switches went away under 400 changes a second, each with `wait=reachable`. All ran on four cores of a busy machine, once each, so the times show a trend and no more.
The group and stream histories were cut to 2 MB and 1 MB, to fill early. Heaps are after a full collection, and those pauses are in the load's worst times.

| | 600 switches, killed for 120 s | 30 switches, paused for 270 s |
| --- | --- | --- |
| A save, median: before, and at the end | 4.6 and 3.0 ms | 7.4 and 2.1 ms |
| Heap of an input controller: before, and at the end | 36 and 42 MB | 31 and 37 MB |
| Heap of a chassis controller: before, and its range | 26 MB; 28 to 32 | 12 MB; 13 to 17 |
| Cores of a chassis controller: before, and at the end | 0.22 and 0.26 | 0.18 and 0.17 |
| The slowest answer of the measured time | 2.0 s | 1.4 s |
| From the end of the fault until all were current | 3.4 s | 2.4 s |

The chassis heap rises and falls. The input heap still rose, mostly in arrays of bytes and of longs. That fits the answers that are kept for ten minutes, and the numbers that rest for 200,000 changes, but no run was long enough to show it level.
The lists of what each switch lacks grew by 0.2 MB, and end at 512 entries a switch. A new change no longer reads the entries that have ended; that gain was not measured by itself.
Past those 512, the oldest are folded into one that names no tenant, and a change that old may then list the switch again.

The checker found nothing wrong in the first run but two changes of the warm-up, before the fault, which took 10.2 and 10.9 s on cold processes. It was not run on the second.
