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

