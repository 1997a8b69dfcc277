# Rebuilding a logical shard from the past

## Problem

A starting logical replica loaded the newest group. If its twin had restarted too, nobody could continue the stream from where the chassis nodes
stood. Every one of them then dropped all its switches, loaded all shards again, and read every table. That is the takeover storm, and any
healing that starts a replica on another node would cause it.

## Options

| | |
| --- | --- |
| **Keep an old image, and compile from there** | The replica would compile up to 20 s of groups that nobody needs, on cold code |
| **Keep each record's previous value in the history** | Not built. It needs no images, but costs the apply thread for every change |
| **An old image, followed by the records since** | Built. A logical replica stores records without compiling while it loads, so this is a snapshot of exactly the group that is wanted |

An input controller keeps two `Checkpoint`s, 40% of its history apart. Each shares all that has not changed with the live state, and holds no
kept answers. So snapshots reach back between 40% and 80% of the history. While a shard is away, admission stops the history from growing.

## Which group

A cold replica already keeps its receivers' subscriptions. It asks for the oldest of their groups, in both lanes. An input controller that cannot
go back so far names its oldest. The replica then tries the others, and last the oldest receiver that can be served. Only those beyond reach reload.

A receiver may dial after the snapshot was asked for. It is then told `LATE`, not `TOO_OLD`. If no other sender serves it, it says `Rewind`, and the
replica loads again. The receiver decides, because only it knows whether the twin is at work. A sender offers this for 10 s after its first load, and
once for each position, so a node that returns after a long absence cannot hold everybody up.

Compiling the missed groups beside the live ones, and putting them in front of the history, would hold up nobody. It needs a second compiler
and a receiver that can be stopped, and was not built.

## Wrong guesses

- That the chassis nodes would have dialed by the first request. In the first real run both replicas loaded group 432, and then again group 380.
  A replica now waits 100 ms before it asks, and in the next run both loaded once.
- That one futile load for a receiver beyond reach was harmless. `RebuildTest` showed it stopping a replica that already served others. The replica
  now remembers how far back its sources said they reach.

## Figures

In simulation, a chassis node reloaded in 12 of 12 stories without this, and in none of 250 with it. Without `Rewind` alone, it did in 1 of 12.

`tern bench --scenario pair` on four cores of an overloaded machine, one run each: no reload in either, and the checker passed.

| Switches | Load average | Slowest change | 429s | |
| --- | --- | --- | --- | --- |
| 200 | 94 | 5.6 s | 2,267 | before the wait of 100 ms. The processes took 3.0 s to listen, and 1.1 s more to load twice |
| 120 | 75 | 2.9 s | 0 | 0.6 s from listening to loaded |

Most of the time is the start of a JVM, which [healing](healing.md) on a running node would not pay. The cost of the checkpoints in calm was not measured.

## How far back

A logical replica keeps a quarter of `stream_history_kb` again, for snapshots of the past. A logical shard whose replicas both restart can go back at least 40% as far as that history.
