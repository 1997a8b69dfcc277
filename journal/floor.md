# The floor of an install

On one 32-core machine the least program that does Tern's job has a **p50 of 1.1 ms and a p99 of 4.8 ms on 3.6 cores**, or 2.3 and 5.3 ms on 2.5.
Tern 0.3.0 (`2e9f3d6`), which "Tern" means on this page, has 4.4 and 10.2 ms on 8.7.

**Threads, hand-overs and Netty are the smaller part of that gap.** Given Tern's threads, Netty and a 2 ms rest between groups, the floor still has a p99 of 5.4 ms on 4.6 cores.
The remainder is the work inside Tern's threads, most of all in the chassis layer. Some of that work is needed, and the floor skips it.

[`Floor`](../experiments/floor) is nine Java controllers and a client, with real sockets and syncs. It plays Tern's tenants and mix of changes, at a mean fan-out of 42.
It sends Tern's sealed bundles to Tern's own simulated switches, filled as usual. Every run checked each switch's log and final digest, and passed.
Times are in ms until the last switch applied. **(c)** marks what is computed, and **(g)** a guess.

## The limits on paper

| Measured unit (`Units`, two passes; bundles from the runs) | Time, µs | CPU, µs |
| --- | --- | --- |
| a system call through FFM | 0.16 | |
| a send and a read that wake nobody | 13 to 14 | 10 to 20 |
| a hand-over to a sleeping thread | 27 to 50 | 10 to 46 |
| a message to a sleeping loop | 44 to 66 | 31 to 62 |
| an append and `fdatasync`; three at once | 210; 230 | 55 to 83 each |
| a bundle and its reply: the driver; the switch | | 23; 42 |

| Limit | Sum (c) | Paper | Floor |
| --- | --- | --- | --- |
| the median change, to about 11 switches | 6.7 messages, one sync, two sends, one switch | 0.7 ms | 1.1 |
| a change to 805 switches | 0.6 ms, and 805 × 42 µs on the 11.6 switch cores that are free | 3.5 ms | 4.6 |
| CPU for a change | 5.7 messages | 0.26 ms | |
| CPU for a group | three syncs and 10 messages | 0.65 ms | 0.8 with all markers |
| cores for 2,000 changes, 500 groups and 78,000 bundles | 0.5 + 0.3 + 1.8 | 2.6 | 2.5 |

**Here the simulated switches set the p99.** Their cores need 3 ms for a wide change, and more than two sending threads a node gain nothing.
With 22 cores for switches and 10 for controllers, sending became the limit, and the best p99 was again 4.8 ms. [Another entry](floor-on-separate-machines.md) has the floor on separate machines.

## The floor against Tern

Three runs of each, alternating, at 2,000 changes a second. Controllers have 19 cores and switches 13.

| | p50 | p99 | Confirmed at the client, p50 / p99 | Cores: input, logical, chassis | All | Switches |
| --- | --- | --- | --- | --- | --- | --- |
| `tern bench --duration 20s` | 4.2, 4.5, 4.3 | 9.2, 11.2, 10.1 | | 3.1, 0.9, 4.7 | 8.7 | 3.6 |
| **like**: Tern's threads, Netty, 2 ms rest | 2.7, 2.9, 2.8 | 5.3, 5.6, 5.4 | | 1.2, 0.4, 3.0 | 4.6 | 3.8 |
| **plain**: one loop a process, two on a chassis node, no rest | 1.3, 1.5, 1.3 | 5.2, 5.4, 5.2 | 1.6 / 5.7 | 0.8, 0.6, 2.2 | 3.6 | 3.8 |
| **quick**: plain, a disk thread, sparse markers, lazy replies | 1.0, 1.2, 1.1 | 4.7, 4.9, 4.8 | 1.7 / 5.4 | 1.1, 0.3, 2.2 | 3.6 | 3.5 |
| **lean**: one loop and one sender a chassis node, sparse, lazy, 2 ms rest | 2.3, 2.4, 2.3 | 5.3, 5.3, 5.4 | 3.2 / 6.2 | 0.5, 0.2, 1.8 | 2.5 | 3.4 |

| Changes a second; one run of 4 to 12 s | p50 / p99 | Cores: input, logical, chassis | Switches |
| --- | --- | --- | --- |
| 200: Tern | 3.6 / 9.9 | 1.9, 0.5, 1.3 | 0.4 |
| 200: plain | 1.4 / 4.8 | 0.2, 0.2, 0.4 | 0.5 |
| 20,000: Tern | 636 / 2,404 | 7.1, 1.7, 7.0 | 4.4 |
| 20,000: plain | 17 / 47 | 1.3, 0.5, 5.7 | 12.7 |
| 20,000: like, with a 10 ms rest | 13 / 26 | 1.9, 0.4, 7.4 | 11.5 |
| 20,000: a 10 ms rest, three loops, a window of 10 | 12 / 20 | 1.0, 0.2, 5.5 | 11.5 |
| 60,000: the same with 20 ms, twice | 28 / 44, 27 / 84 | 1.8, 0.3, 5.0 | 11.2 |
| **70,000, the highest with a p99 under 100** | 37 / 92 | 2.0, 0.5, 5.2 | 11.6 |
| 80,000 | 125 / 443 | 2.0, 0.4, 5.3 | 11.7 |

From 20,000 a second the floor nearly fills the switches' cores, so it gains most from a longer rest, which merges more into each bundle.
From 60,000 its confirmations had a p99 near 200 ms, for an unknown reason.

## Each choice by itself

Designs took turns within one run, on the same schedule. Compare only within a block. The repeated rows show the noise: 0.1 ms at p50, and up to 0.5 at p99.

| From plain | p50 | p99 | Cores |
| --- | --- | --- | --- |
| **no change, twice** | 1.31, 1.21 | 5.5, 5.0 | 3.6, 3.5 |
| a disk thread; a state thread too | 1.06; 1.09 | 5.5; 4.9 | 3.9; 4.1 |
| eight input threads, as with JRaft | 1.27 | 5.2 | 4.7 |
| a rest of 0.5; 1; 2 ms | 1.24; 1.60; 2.24 | 5.1; 4.9; 4.8 | 3.5; 3.2; 2.6 |
| 2 ms, which wide changes do not end | 2.33 | 6.1 | 2.7 |
| sparse markers: only the logical shards that a group touches send one | 1.25 | 5.0 | 3.1 |
| followers; logical standbys send at once, not every 10 ms | 1.17; 1.32 | 5.0; 5.2 | 3.6; 4.0 |
| `O_DIRECT`; no sync at all (unsafe) | 1.19; 0.65 | 5.1; 4.4 | 3.5; 3.5 |
| loops spin for 50 µs | 1.20 | 5.4 | 4.5 |
| **no change, twice** | 1.37, 1.38 | 5.4, 5.4 | 3.6, 3.6 |
| 1; 3; 4; 6 loops a node, each with its own streams | 1.47; 1.49; 1.48; 1.79 | 12.6; 6.2; 6.2; 7.2 | 3.2; 4.3; 4.9; 6.2 |
| a compute loop hands over to 2; 4 drivers | 1.30; 1.44 | 5.5; 6.4 | 3.5; 4.1 |
| one loop, with 1; 3 threads that only send | 1.34; 1.44 | 6.0; 6.4 | 3.2; 3.5 |
| Netty in the chassis layer | 1.36 | 6.0 | 4.1 |
| io_uring for sends; for lazy reads too | 1.34; 1.36 | 5.8; 5.4 | 3.6; 3.7 |
| replies read every 0.5 ms; two bundles in flight; both ("lazy") | 1.31; 1.34; 1.25 | 5.5; 5.5; 4.9 | 3.7; 3.6; 3.6 |
| wide changes never yield; yield every 4 bundles, not 16; a window of 8 | 1.39; 1.29; 1.27 | 6.0; 5.6; 5.5 | 3.7; 3.6; 3.7 |
| **with a disk thread, twice** | 1.08, 1.09 | 5.2, 5.4 | 3.9, 3.9 |
| followers commit on the leader's sync, and send down | 1.06 | 5.4 | 4.0 |
| sent before the commit; released on the leader's word; on two members' syncs | 1.02; 0.97 | 5.5; 5.2 | 4.2; 4.5 |
| clients send only to the leader | 1.08 | 5.5 | 3.9 |

| From like | p50 | p99 | Cores |
| --- | --- | --- | --- |
| **no change, twice** | 2.60, 2.53 | 4.8, 4.7 | 3.9, 3.8 |
| input on one loop; on a loop, a disk thread and a state thread | 2.28; 2.40 | 4.4; 4.5 | 3.4; 3.6 |
| four chassis loops with no hand-over | 2.68 | 5.0 | 4.5 |
| direct calls in the chassis layer; everywhere | 2.61; 2.49 | 4.8; 4.7 | 3.7; 3.5 |
| a rest of 0.5 ms; none | 1.45; 1.34 | 4.7; 5.0 | 5.2; 5.8 |

In that run standbys were fed every 10 ms. Twins always share their node's stream, as in Tern.

## Where Tern's gap is

| Mean ms | To parsed | To an entry | Commit | Apply | Logical | To chassis | Compute | Bundles | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tern, median | 0.30 | 1.31 | 0.99 | 0.35 | 0.41 | 0.28 | 0.38 | 0.47 | 4.5 |
| like | 0.10 | 1.09 | 0.65 | | 0.10 | 0.13 | | 0.50 | 2.6 |
| quick | 0.10 | 0.05 | 0.49 | | 0.08 | 0.19 | | 0.19 | 1.1 |
| Tern, 805 switches | 0.30 | 0.16 | 1.04 | 0.24 | 0.37 | 0.45 | **1.03** | **4.91** | 8.5 |
| Tern, around p99 | 0.42 | 0.98 | 1.33 | 0.42 | 0.53 | 0.95 | 0.93 | 4.71 | 10.3 |
| like, 805 switches | 0.10 | 0.10 | 0.65 | | 0.08 | 0.16 | | 3.57 | 4.6 |
| quick, 805 switches | 0.09 | 0.05 | 0.49 | | 0.08 | 0.23 | | 3.70 | 4.6 |

| Tern's threads | Cores | Outside the kernel | Lean floor |
| --- | --- | --- | --- |
| chassis drivers; compute | 3.2; 1.3 | 1.1; 0.9 | 1.8 for both |
| logical | 0.7 | 0.5 | 0.2 |
| Raft and its disk | 0.9 | 0.5 | 0.5 for the whole input layer |
| applying and publishing | 0.8 | 0.6 | |
| HTTP; confirmations | 0.5; 0.4 | 0.4; 0.3 | |
| collectors and compilers | 0.7 | 0.6 | included |

The floor spends nine tenths of its CPU in the kernel, and Tern less than half. Tern's chassis layer spends 27 µs outside it for each bundle (c).
That layer's profile is flat: no method takes 0.1 cores. Over all layers, Netty's methods took 0.8 of 9.7 sampled cores, and JRaft's 0.14.
Half of the changes around Tern's p99 are wide. A warm-up of 40 s changed nothing.

## What this suggested building, by gain

Each gain is Tern's figure less the floor's (c). It is an upper bound, since the floor computes no rules.

1. **Rewrite the chassis layer's path for a switch: up to 2.5 ms of a wide change, and 2.9 cores.**
   Give each switch one owner and one flat record. Encode an update once, and copy it into bundles between two templates.
   Do the twin's bookkeeping after the sends, and tick only switches that are overdue.
   Use two loops a node on direct system calls. Read replies every 0.5 ms, with two bundles in flight; the swap fails the second if the first failed.
   Lazy reading delays confirmations by 0.4 ms.
2. **Make groups cheap, and then rest 0.5 ms: 1 ms of the median, and nothing at p99.**
   Let a group name each shard's last group with records. Idle shards then owe no marker, and completeness is still proved. That saved 0.5 cores with no rest.
   The shorter rest costs the floor a core. Keep the rest growing with the rate.
3. **Lighten parsing, applying and compiling: up to 0.9 ms and 2.7 cores**, spread over three modules.
4. **An own Raft core: up to 0.5 ms, and 0.3 to 0.6 cores.**

All four might give a p50 of 2.3 ms and a p99 of 6 to 7 ms, on 6 cores (g). All keep the invariants.

| Question | Verdict |
| --- | --- |
| Replace JRaft by one loop? | **Not for speed alone.** Removing the hand-overs gained 0.2 to 0.3 ms and 0.3 to 0.5 cores. Tern's commit takes 1.0 ms, and the floor's 0.5. If it is built, keep a disk thread, since a sync on the loop cost 0.2 ms with no rest. A state thread costs 0.2 cores and no time |
| One chassis loop a shard, with no hand-over? | **Rewrite it for its data, not for its threads.** The hand-over cost nothing measurable. Four loops with their own streams cost 0.6 cores more, and one loop alone had a p99 of 12.6 ms. The same threads with flat state take 3.0 cores, against Tern's 4.7 |
| Direct calls in place of Netty? | **Only for drivers, within that rewrite.** With two loops they saved 0.5 cores and 0.6 ms at p99; with four, 0.2 cores and no time. TLS would need other plumbing. io_uring gained nothing: a system call is under 1% of a bundle |
| Commit at followers, or send before the commit? | **Not on this evidence:** 0.1 ms at most, for up to 0.6 cores. Across a network they save one and two one-way trips (c). Sending early keeps invariant 1, but needs undo in the layers above the chassis |

## What the floor leaves out

It has no validation, rule computation, JSON library, admission, snapshots, elections, terms, takeovers, audits, probes, seats, metrics or TLS.
Spans never change, and a port's own switch gets no extra rules. A twin only follows versions.
Its state is small, so it misses the cache less than a real one would. The machine is virtual, and its speed moved by a fifth between runs.

## Running it

It needs Java 25 and Linux on x86-64. Only `NettyLoop.java` needs more than the JDK. `Knobs`, in `Floor.java`, lists the choices.
`tools/compare` times it beside Tern. Its code stays as it was measured, so that ratios to it compare between releases.

```sh
experiments/floor/run --warm-up 12 --rounds 8 --turn 1 --stages yes --try plain: \
  --try quick:threads=d,sparse=1,replies=500,depth=2,blind=1 \
  --try lean:sparse=1,drivers=1,senders=1,rest=2000,replies=500,depth=2,blind=1 \
  --try like:rest=2000,flight=2,threads=hdapj,chassis=handed,drivers=4,window=8,netty=ilc,standbys=0,wait=1
CONNECTIONS=3000 experiments/floor/run --try rate=60000,rest=20000,hurry=9999,threads=d,sparse=1,drivers=3,window=10,wait=1
```

On separate hosts, `tools/fleet floor` starts it. Clocks differ there, so read "confirmed at the client".
