# What Tern keeps of JRaft, and how a change is applied once

Figures are from `experiments/raft-probe`: three processes on loopback with an empty state machine,
300-byte commands, one virtual disk, and 32 virtual cores shared with other work.

## The transport

| option | |
| --- | --- |
| JRaft's Bolt transport | dials a dead peer while holding the node's lock, for up to a second, in the middle of an election. Brings Hessian, a second Netty and a second TLS setup. Read in the source, not timed |
| Bolt, wrapped for the gate | the same, and forwarding would still need links of its own |
| JRaft's calls over Tern's links | about 300 lines. TLS, binding and heartbeats come with the links, nothing blocks, and the gate sees every message |

The last was built. It also let JRaft know members by name and use a link in both directions, so the log
holds no addresses and running members reach a new machine without a new cluster file. RocksDB, Bolt and
JNA are left out of the build.

Two surprises. JRaft tells followers of a commit only with its next message, so the leader now sends a
notice of its own. And loading JRaft takes over SIGUSR2, which the JVM's profiler uses: a flight
recording made it write metrics files into the working folder. The handler is put back.

## The log files

A 300-byte write and `fdatasync` (`sync.py`, ext4 without a journal), in ms:

| | one writer, p50 / p99 | three writers |
| --- | --- | --- |
| a growing file | 0.22 / 0.62 | 0.36 / 0.90 |
| a file filled with zeros beforehand | 0.14 / 0.32 | 0.26 / 0.50 |

Segments are filled in advance. That writes every byte twice.

Telling a torn tail from corruption cannot be done in general, and turned out not to matter: either makes
an old disk, and the gate knows from the note or the peers whether anything promised is missing.

## Once, through a change of leader

| option | cost |
| --- | --- |
| sessions and sequence numbers in the replicated state | state in every snapshot, and an expiry rule that is wrong for some pause |
| bind each send to one term | a proposer must apply the new leader's first entry before it sends again: one more commit in a failover |

The second needs no replicated state, and it also says when "not applied" is true. Its price is an
unknown outcome if the proposer skips entries by loading a snapshot.

## Entries in flight

At 2,000 commands a second, from scheduled send to apply on the leader:

| entries in flight | entries a second | p50 ms | p99 ms |
| --- | --- | --- | --- |
| 1 | 905, 926 | 1.62, 1.62 | 4.5, 2.9 |
| 4 | 1,701, 1,614 | 1.15, 1.38 | 11.3, 6.4 |

Followers apply 0.2 to 0.4 ms later. The load on the machine differed between runs, so the p99 column
decides nothing. Four in flight saves about 0.35 ms and nearly doubles the groups that every later layer
must mark, so the default is one; `groups_in_flight` keeps the other.

The guess had been 0.6 ms for a commit. It is 1.1 ms, of which the sync is 0.26. The rest was not
profiled; the path has about nine hand-overs between threads, three of them inside JRaft.

## Reading JRaft 1.4.1 against Tern

Each of these was found in JRaft's source, and then shown by a test that failed. The first three were
unlikely while snapshots were rare. Now two slow changes in a row are enough.

| JRaft | what followed | now |
| --- | --- | --- |
| asked for a snapshot with nothing new, drops the whole log | the member reported entry 0 to the restart gate, and its note vouched for an old disk | the folder remembers the end of what it drops |
| takes an entry that it has dropped for a conflict | after lost answers, the leader stepped back to entry 1 and the follower stopped | `AppliedEntryFilter` takes such entries out of the request |
| refuses a snapshot that is behind what it has applied | the leader sent it again and again, and the member had not caught up after a minute | it is accepted without a copy |
| counts a leader that is removing itself towards a read's majority | a stale read, with four members cut two against two | such a leader confirms none |
| publishes a copied snapshot unchecked, and takes the leader's read error for its own | one bad part on the leader stopped the member that was sent it | the copy is checked first, and the leader writes another |
| reads an entry outside the lock under which it checked the index | it stops if a snapshot drops the entry meanwhile; shown on the storage alone | dropped segments stay open until the next snapshot |
| takes an error's text for a format | a refusal that named `zürich` threw | Tern builds the reply |

For a damaged part, the leader could have stopped, as it does for a damaged entry, and let its next start
set the folder aside. But its memory may be the only good copy. Checking every part at every snapshot
would read 70 MB every few seconds. Never asking for a snapshot with nothing new would have hidden the
first fault, and left the next two to any member that takes two snapshots while its answers are lost.

Random one-way cuts, restarts, emptied folders and slow members then ran for 758 rounds on clusters of
three and five, with no wrong outcome or stale read. Before that they found one more fault: a member
that was stopped during a copy could exit with status 70.

Not changed: JRaft gives up a transfer after five minutes, and the next begins from nothing. By
arithmetic, 70 MB needs 2 Mbit/s.
