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
| An entry can be committed between two answers and be in neither: C answers, C saves it, the leader commits, crashes, loses it, answers | make the leader wait for its own disk (slower commits, no hook); ask everyone twice | twice, and [with the same answers](#what-spin-found): one more round trip, at restart only |
| With five members, "a leader confirmed by a majority" is not enough. B votes for E, is wiped, rejoins under the old leader and helps it commit; E then gets its third vote | drop that proof (five would then gain nothing); votes that expire (a clock decides safety); crash vectors in every message; count a vote only once the earlier voters answer again | the last (`VoteHoldback`). It keeps no state on disk, and three members never pay for it |

The note also works as a floor. If two of three are wiped within one boot, they refuse to elect the
third when it lacks entries, where the peers' reports alone would lose them silently.

## What the simulation found

`GateSimulationTest` runs the real `RestartGate` and `VoteHoldback` under a model of Raft; JRaft itself owns threads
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

## Old lists of members, and damage

Saved changes were lost with two of five disks gone. A third member had missed the growth from three, and the two empty ones believed
its list. And a majority with one bad byte in each log went on without a new history, since only empty logs counted as lost. The
simulation had fixed members and no damage, so it saw neither.

| question | options | choice |
| --- | --- | --- |
| Whom to hear, without a leader | the best log's members (the fault); the cluster file's (may be old too); everyone whom either names | the last. A running member's file is left out: it was read long ago, and would make others wait for a machine that is gone |
| How to know that most disks lost something | count empty logs (the fault); a flag in memory (a crash after the repair loses it); a field in the vote file (a new format); an empty file, written before the repair | the last. It goes once the member has caught up, or has entered a new era |
| A bad last record | always torn (loses an acknowledged entry silently); always damage (a power loss under load would revoke every token); torn only if a sector or the file's end is missing | the last |
| The best log is a removed member's | refuse; copy its log by some new message; let it stand among the members and itself | the last. Those majorities meet the old ones. It is recalled only if no member's log will do |
| Tokens after a loss | keep revocations outside the log (that store can be lost too); revoke all | revoke all. The cluster file's own token stays, so the operator can issue new ones |

Reading JRaft for this showed two more faults. It refuses a pre-vote to a candidate that an old log does not list. And a founder that
replays its log passes the time when it was alone, where it elects itself without a message. Its election timer now waits there.

### What the wider simulation found

It now changes members through joint entries, takes snapshots, damages and rolls back disks, fails each write in turn, and boots in any
order. It runs on the real folder, recovery and log, and 50 times as fast on a copy in memory. Its first version committed 4 entries a
seed and would have found little; with lulls in the faults it commits 30 to 50.

| found | how often |
| --- | --- |
| With every disk empty, gates opened. A disk that turned up later led on without a new history | 1 seed in 200 |
| A floor that only a removed member's log reached stopped all elections | 1 in 5,000 |
| An era counted on from the best log equalled that of a disk which nobody named. It now comes from the clock | 1 in 100,000 |

After the fixes, 100,000 seeds in memory passed with a minority of disks lost, and 100,000 with most.

A leader is deposed during healing only if no majority follows it, as in JRaft, and healing has 100 rounds. For a time every leader was deposed after
ten idle rounds and healing had 200, which could have hidden a stall. The same seeds pass without either.

### What spin found

**Asking twice was not enough,** and had been wrong since the first version. The race between two answers can happen in the second
round as well, if the first found no majority to confirm the leader. One lost disk suffices. 250,000 seeds had passed, and spin had it
after 600,000 states. Everyone must now give the *same* answer twice, which makes the answers true at one moment.

| `tools/model-check`: machines | entries, changes, elections | disks lost, restarts | states, all searched |
| --- | --- | --- | --- |
| 3 | 1, 0, 2 | 1, 2 | 7.2 million |
| 3 | 2, 0, 1 | 2 in turn, 1 | 6.6 million |
| 3 | 1, 0, 1 | 2 at once, 1 | 1.6 million |
| 3 and a spare | 2, 1, 1 | 1, 0 | 9.7 million |
| 3 | 2, 1, 1 | 2 at once, 0 | 7.9 million |
| 5 | 1, 0, 1 | 1, 0 | 18.3 million |
| 5, one of which missed the growth | 0, 0, 1 | 2 at once, 0 | 21.3 million |
| 3 and a newcomer whose name they have saved, and drop again | 2, 1, 1 | 2 at once after the growth, 0 | 24.4 million |

The last row has the rules for a newcomer's name: a disk drops it on an applied entry of a later term, and the gate on another whole disk's later term. With the saving of
the name and earlier losses too, the search passed 32 million states and its 6 GB unfinished.

Each safeguard in the tool's list, left out, loses an entry in one of its clusters. `tools/mutants` does the same to the Java for fifteen. Seven of
those are caught only by a story or a scripted test, and by none of 150 to 2,000 seeds.

### What is left

- Neither check covers unsynced names in a folder, which `PowerLossTest` tries on a real file system. The model has no notes and no clock. The
  simulation passed 10,000 seeds with clocks that jump both ways.
- A leader whose disk goes back without a reboot may have noted an entry that was never committed. If it also has the best log, and
  others have rebooted, it asks for `trust-disk` though nothing is lost: 3 seeds in 100,000.
- A disk that drops all of its last synced writes is an [old copy](bugs/old-copies-leave-no-evidence.md).
