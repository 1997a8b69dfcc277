# Input controllers that come back soon

Figures are from `experiments/coming-back`: the full-size cluster with TLS on one quiet machine of 32
virtual cores, each input controller confined to four, a million remembered answers, 2,000 changes a
second. A kill leaves the page cache warm, which a real power loss does not. Figures marked *shared*
were taken beside other work, and are good for ratios only.

## Problem

After all three input controllers lost power, changes flowed again after 17 s at best, against a bound
of 10. The diagnosis in [scale-out.md](scale-out.md#11-coming-back) was "the apply thread, on cold code".
That was one of four causes, and each hid the next.

| after | a change is served again | what then stood in the way |
| --- | --- | --- |
| nothing | 9.5 s with no clients at all, *shared* | a replay of 3 to 7 s |
| frequent snapshots | 8.2 s under load, *shared* | the JDK's TLS handshakes, and class loading |
| BoringSSL; a class archive | 2.6 and 3.2 s, yet the generator reported 8.4 and 7.9 | the generator's own handshakes |
| BoringSSL in the generator | 3.0 and 3.8 s; the generator's slowest change took 4.0 and 4.1 | |

Of those 3 s, 1.4 pass before the process listens. The snapshot is loaded at about 2, by when there is a
leader, and the replay takes the rest. The lower layers resubscribe where they stood, and the first
install follows the first save by 0.1 s (once, 0.8 s).

## Less to replay

A snapshot was 70 MB, of which 4 were the configuration and the rest remembered answers. Writing that
every few seconds was out of the question, so up to half its size in log was left to replay.

| option | |
| --- | --- |
| local checkpoints beside JRaft's rare snapshots | changes no format, and keeps a long log for followers. But a member that is sent a snapshot still replays minutes of log. Not built |
| map the answers, or index them lazily | shortens the load only, which is 0.7 s. A retry needs the index at once, and after an outage nearly every request is one. Not built |
| skip publishing during the replay | logical controllers resume from that history, and would have to start cold. Not built |
| answers in files that snapshots share | a snapshot writes about 5 MB, and a member is sent only the files that it lacks |

The last was built. The answers were already immutable pages at the end of the image, so the image's
bytes did not change: consensus only learnt that a stream may be cut into parts. The cuts go by the
log's clock, so all members make the same parts.

Snapshots now come every few seconds, and one is being written somewhere for 5% of the time. They do not
show in install times:

| p50 / p99, in ms | first run | second run |
| --- | --- | --- |
| changes due while some member writes a snapshot | 13 / 36 | 11 / 32 |
| the others | 13 / 41 | 9 / 29 |

They have two real costs. After a restart, `/v1/groups` and `/v1/events` reach back seconds, where they
reached back up to a minute or two. And JRaft keeps only the log since the previous snapshot, so a
follower that takes longer to copy one than the leader takes to make two would start over for ever. The
leader therefore postpones its snapshots for such a follower (`SnapshotLaggards`).

That short log is also what chooses a snapshot over a long replay. Taking a fresh snapshot on demand was
not built: at ten times the size it would save some 5 s of log, and take about as long to make and load.

## Loading

At ten times the size (`SnapshotCost`: 680 MB, 12 million answers, *shared*) a load took 5.0 s, with the
answers indexed table by table beside the resources. The guess had been that the answers were the slow
half. It was the 900,000 resources, added in the order of their keys and so to a different tenant's
indexes each time. Adding them tenant by tenant gave 2.7 and 3.6 s. Sorting numbers in place of
resources, meant to make snapshots cheap, saved only a tenth of their 0.55 s.

## Handshakes

Clients meet a restarted node with a thousand new connections. On cold code 900 handshakes took its one
HTTP thread 8.4 s with the JDK's TLS, and 1.6 s with BoringSSL (*shared*). Holding clients off until the
replay ends would only have moved that cost. The price is a native library, and it broke one caller that
had assumed the JDK's context: for a while `tern status` showed every TLS node as unreachable.

The generator had the same problem on its one thread, for 3,000 connections, and reported it as the
cluster's delay. A separate client gave that away, by being served 5 s sooner. Some of the first 17 s was
therefore never the cluster's.

## Rejoining

A member was ready once it had applied what was committed when it joined. After a replay of 10 s it was
as far behind as the log had grown meanwhile, and took a third of the clients. It now repeats the read
until one is quick, and does so again after a pause or when it trails by a second. Until then it also
lets others stand for election first.

| slowest change, two runs | |
| --- | --- |
| the leader is killed | 285, 263 ms |
| it returns | 340, 174 ms |
| a follower returns with an empty folder | 117, 347 ms |

Ready does not mean warm. `tern bench --tls --scenario roll` stops the next input controller as soon as
the last is ready, and on an overloaded machine (*shared*, with a median of 0.2 s before any restart) a
change then took 2.6 s. A stopping leader may hand over to the member that has just returned; preferring
the one that has run longest was not tried. [scale-out.md](scale-out.md) has the runs on separate machines.

## What JRaft's transfer hid

Snapshots were rare, so their transfer had hardly run under load. Now it runs after any outage of ten
seconds, and four faults came out within the hour.

- **Its option to reuse files fails for good after a change of leader.** The next copy finds the
  cancelled one's files, removes them from the set that it is iterating, and throws with the transfer
  still registered. `SnapshotFetch` replaces that copier.
- **It reads each piece into a buffer that grows by 1 KB, copying it each time.** The transfer was slow,
  the guess was round trips, and pieces were raised from 128 to 512 KB. That made four times the garbage,
  128 MB for each piece, and a replacement on real machines stalled the leader. With the buffer sized to
  the piece, serving 680 MB twice takes 2.8 s of CPU, from 23. The first attempt at this set the property
  after JRaft had read it; only measuring again showed that.
- **Either end gives a transfer up when one heartbeat is 150 ms late.** Both now wait 2 s while one is
  under way. A member that is copying a snapshot could not help to commit anyway.
- **It never closes a snapshot that it has installed**, so each one's folder stayed until the next restart.

## Two doubts, both real

**A long entry on a slow line.** The doubt was about 20 Mbit/s, below which a link is closed for
3 s of silence. It was worse: heartbeats queue behind the entry, so followers depose its leader
after 150 ms.

| an 8 MB change through a throttling proxy | before | now, the whole test |
| --- | --- | --- |
| 100 Mbit/s | never saved; term 7 | 3.3 s |
| 30 Mbit/s | never saved; term 4 | 4.9 s |
| 10 Mbit/s | never saved; term 3 | 9.9 s |

Cutting frames into pieces that heartbeats can overtake would need a new version of the link, and a
window of its own, since the kernel queues megabytes. Counting arriving bytes as heartbeats needs
neither. Other changes still wait behind the long one.

**Any controller's certificate opened the Raft port**, under any name. A list of names cannot settle it,
because running members must accept a new machine that their file does not have. So `tern certs` marks
input controllers' certificates, and an unmarked one, from 0.1.0, is good only for a listed name. The
other ports still take any controller's.
