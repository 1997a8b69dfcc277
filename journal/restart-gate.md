# The restart gate

## Problem

Raft is safe only if disks never forget, and Tern promises a safe return from an old or empty one. The
first sketch had two proofs, from peers and from a note in memory, and then "it catches up". Writing
that down as code left four holes. Each was found by reasoning about one order of events, and each now
has that order as a test in `GateStoriesTest`, which loses a committed entry once the safeguard is removed.

| hole | options | choice |
| --- | --- | --- |
| After power loss everywhere there is no leader to catch up from, and no one may vote | open the gate on hearing everyone (loses data: a wiped member votes for a short log); wait (never ends); vote as if one's log were the best one reported | the last. It is Raft's own voting rule with a floor |
| JRaft's leader keeps a dead process's acknowledgement, and commits without its own disk. "Leaders forget its match index" has no hook | patch JRaft; or make the old acknowledgement stay true | the floor does that, if a leader reports its unsynced entries too |
| An entry can be committed between two answers and be in neither: C answers, C saves it, the leader commits, crashes, loses it, answers | make the leader wait for its own disk (slower commits, no hook); ask everyone twice | twice: one more round trip, at restart only |
| With five members, "a leader confirmed by a majority" is not enough. B votes for E, is wiped, rejoins under the old leader and helps it commit; E then gets its third vote | drop that proof (five would then gain nothing); votes that expire (a clock decides safety); crash vectors in every message; count a vote only once the earlier voters answer again | the last (`Ballot`). It keeps no state on disk, and three members never pay for it |

The note also works as a floor. If two of three are wiped within one boot, they refuse to elect the
third when it lacks entries, where the peers' reports alone would lose them silently.

## What the simulation found

`GateSimulationTest` runs the real `Gate` and `Ballot` under a model of Raft; JRaft itself owns threads
and clocks and cannot run there. It found one bug, at seed 34526 of its first version: no leader ever
again after the faults stopped. The guess had been that a floor, once set, is some member's log and
will stay so. But it can be a leader's unsynced entry, which a crash then removes from the world. A
member that is catching up now goes on asking, and takes any lower floor that a later proof gives.
The simulation's mix of faults changed afterwards, so that seed no longer replays; a story has the order.
With the fix taken out, the story fails, and so do 10 of the new mix's first 100,000 seeds. One is seed 306,
which every test run includes (`tools/mutants 1000 lowering-the-floor`). With the fix,
100,000 seeds passed, with 740,890 entries committed and 2,070,754 disks lost.

| safeguard removed | seeds that lose an entry or elect two leaders, of 20,000 |
| --- | --- |
| the whole gate | 16,878 |
| entering the highest term heard | 11 |
| the leader reports unsynced entries | 3 |
| asking twice | 0 |
| confirming earlier voters | 0 |

The last two rows are the lesson. Random faults, even with messages held for long, never built those
orders of six or seven events, so passing seeds says little about them. Only the scripted stories do.

## What failed

JRaft elects a sole member inside its start-up, before any gate can object. A member whose old disk says
that it is alone would have led a second cluster. That case is now refused before JRaft starts.
